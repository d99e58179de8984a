package io.kestrel.simulator.world;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A folder's names twice over: as they are now, and as they were synced, with the changes in between. */
final class Folder {
    /** A creation lacks {@code removed}, a deletion lacks {@code added}, and a rename has both. */
    private record Change(String removed, String added, Inode inode) {
        void applyTo(Map<String, Inode> names) {
            names.remove(removed);
            if (!added.isEmpty()) {
                names.put(added, inode);
            }
        }
    }

    private final Map<String, Folder> folders = new TreeMap<>();
    private final Map<String, Inode> files = new TreeMap<>();
    private final Map<String, Inode> durableFiles = new TreeMap<>();
    private final List<Change> unsynced = new ArrayList<>();

    Folder folder(String name) {
        return folders.computeIfAbsent(name, ignored -> new Folder());
    }

    List<String> names() {
        return List.copyOf(files.keySet());
    }

    @Nullable
    Inode find(String name) {
        return files.get(name);
    }

    /** Removes one name and adds another in one step. Either may be empty. */
    void change(String removed, String added, Inode inode) {
        Change change = new Change(removed, added, inode);
        change.applyTo(files);
        unsynced.add(change);
    }

    void sync() {
        unsynced.forEach(change -> change.applyTo(durableFiles));
        unsynced.clear();
    }

    /** Any unsynced change may be lost, and takes with it the later ones that involve the same names. */
    void losePower(RandomGenerator random) {
        Set<String> behind = new HashSet<>();
        double survival = random.nextInt(3) / 2.0;
        for (Change change : unsynced) {
            if (behind.contains(change.removed())
                    || behind.contains(change.added())
                    || random.nextDouble() >= survival) {
                behind.add(change.removed());
                behind.add(change.added());
                behind.remove("");
            } else {
                change.applyTo(durableFiles);
            }
        }
        unsynced.clear();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(inode -> inode.losePower(random));
        folders.values().forEach(folder -> folder.losePower(random));
    }

    Folder syncedCopy() {
        Folder copy = new Folder();
        files.forEach((name, inode) -> copy.change("", name, inode.syncedCopy()));
        copy.sync();
        folders.forEach((name, folder) -> copy.folders.put(name, folder.syncedCopy()));
        return copy;
    }

    long usedBytes() {
        return files.values().stream().mapToLong(Inode::size).sum()
                + folders.values().stream().mapToLong(Folder::usedBytes).sum();
    }

    /** Every file here or below, by its path. */
    void walk(String prefix, BiConsumer<String, Inode> visitor) {
        files.forEach((name, inode) -> visitor.accept(prefix + name, inode));
        folders.forEach((name, folder) -> folder.walk(prefix + name + "/", visitor));
    }

    /** Durably removes the file at a path that {@link #walk} gave. */
    void erase(String path) {
        int slash = path.indexOf('/');
        if (slash >= 0) {
            folder(path.substring(0, slash)).erase(path.substring(slash + 1));
        } else {
            sync();
            files.remove(path);
            durableFiles.remove(path);
        }
    }
}
