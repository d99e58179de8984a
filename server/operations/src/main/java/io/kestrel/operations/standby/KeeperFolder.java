package io.kestrel.operations.standby;

import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** A keeper's data folder. It has a folder for each {@link Copy}, and an old one stays until a newer one could be promoted. */
public record KeeperFolder(NodeConfig keeper) {
    private static final String PREFIX = "copy-";
    private static final String PROMOTABLE = "promotable";
    private static final String RECALLED = "recalled";

    public boolean hasCopy() throws IOException {
        return promotable().isPresent();
    }

    /** At the site that serves, this means that the move there is unfinished. */
    public boolean isInUse() throws IOException {
        return hasCopy() || Files.exists(keeper.dataDir().resolve(RECALLED));
    }

    /** Lets a keeper that has lost its copy in a switchover fetch another. */
    public void recall() throws IOException {
        PrivateFiles.folder(keeper.dataDir());
        DurableFiles.write(keeper.dataDir().resolve(RECALLED), "");
    }

    /** {@code sites} are those of the cluster's file. */
    public void requireNeeded(Sites sites) throws IOException {
        boolean promoted = sites.lastMove().filter(Sites.Move::promotion).isPresent();
        if (sites.of(keeper).equals(sites.serving()) && (promoted || !isInUse())) {
            throw new IllegalArgumentException(keeper.name() + " is at the site " + sites.serving()
                    + ", which serves. It has no copy left to keep");
        }
    }

    public void deleteCopies() throws IOException {
        Files.deleteIfExists(keeper.dataDir().resolve(RECALLED));
        deleteAllBut(List.of());
    }

    Optional<Path> promotable() throws IOException {
        return newestWith(PROMOTABLE);
    }

    Optional<Path> resumable() throws IOException {
        return newestWith(Copy.CHECKPOINT);
    }

    /** The one before it stays for now, since it may still be written to. */
    Path newCopy() throws IOException {
        Optional<Path> newest = newestWith("");
        deleteAllBut(Stream.concat(newest.stream(), promotable().stream()).toList());
        Path folder = Files.createDirectory(keeper.dataDir()
                .resolve(PREFIX + (newest.map(KeeperFolder::numberOf).orElse(0L) + 1)));
        DurableFiles.sync(keeper.dataDir());
        return folder;
    }

    void markPromotable(Path copy) throws IOException {
        for (Path file : TwinFile.ofCopy(copy).resolve(PROMOTABLE).both()) {
            DurableFiles.write(file, "");
        }
        deleteAllBut(List.of(copy));
    }

    /** From now on it is neither resumed nor promoted. */
    void condemn(Path copy) throws IOException {
        TwinFile.ofCopy(copy).resolve(PROMOTABLE).delete();
        for (Path folder : TwinFile.ofCopy(copy).both()) {
            if (Files.isDirectory(folder)) {
                Files.deleteIfExists(folder.resolve(Copy.CHECKPOINT));
                DurableFiles.sync(folder);
            }
        }
    }

    private void deleteAllBut(List<Path> kept) throws IOException {
        for (Path copy : copies()) {
            if (!kept.contains(copy)) {
                condemn(copy);
                IoUtil.delete(copy.toFile(), true);
            }
        }
    }

    private Optional<Path> newestWith(String file) throws IOException {
        return copies().stream()
                .filter(copy -> TwinFile.ofCopy(copy).resolve(file).exists())
                .reduce((older, newer) -> newer);
    }

    private List<Path> copies() throws IOException {
        if (!Files.isDirectory(keeper.dataDir())) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(keeper.dataDir())) {
            return entries.filter(entry -> entry.getFileName().toString().matches(PREFIX + "[0-9]{1,18}"))
                    .sorted(Comparator.comparingLong(KeeperFolder::numberOf))
                    .toList();
        }
    }

    private static long numberOf(Path copy) {
        return Long.parseLong(copy.getFileName().toString().substring(PREFIX.length()));
    }
}
