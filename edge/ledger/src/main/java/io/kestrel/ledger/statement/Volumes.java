package io.kestrel.ledger.statement;

import io.kestrel.ledger.files.SealedFile;
import io.kestrel.ledger.files.Sealer;
import io.kestrel.ledger.files.SortedSection;
import io.kestrel.protocol.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The files of one group's daybook at one moment. Volumes count from 1. Each has only what it adds to the holdings, so some are
 * followed by a table of all balances: a day's last one, and others as soon as adding up the volumes costs several tables.
 */
final class Volumes {
    private static final String VOLUME = "volume";
    private static final String DAILY = "balances";
    private static final String INTERIM = "interim";
    private static final Pattern NAME =
            Pattern.compile(".*\\.([0-9]{9})\\.(" + VOLUME + "|" + DAILY + "|" + INTERIM + ")");

    private static final int ROWS_FOR_EACH_OF_A_TABLE = 8;
    private static final int MOST_VOLUMES_A_TABLE = 64;

    private final List<Path> folders;
    private final List<Shelved> all;

    private record Shelved(
            Volume.Summary summary, long rows, @Nullable Table table) {}

    private record Table(String kind, long rows) {}

    private record TableContents(Place end, SortedSection rows) {
        static final Codec<TableContents> CODEC = Codec.of(TableContents.class);
    }

    @FunctionalInterface
    private interface Opener<T> {
        T open(Path path) throws IOException;
    }

    /** A volume, or the table after it, cannot be read. */
    static final class Damage extends IOException {
        private static final long serialVersionUID = 1;

        final int volume;

        Damage(int volume, IOException cause) {
            super(cause.toString(), cause);
            this.volume = volume;
        }
    }

    /** Takes a holding's {@link Balances.Sum}, and says whether it wants more. */
    @FunctionalInterface
    interface Rows {
        boolean take(long holding, DirectBuffer sum) throws IOException;
    }

    private Volumes(List<Path> folders, List<Shelved> all) {
        this.folders = folders;
        this.all = all;
    }

    /** As far as they can be read, are of this revision, and follow each other. New ones go to the first of the folders. */
    static Volumes in(List<Path> folders, int group) throws IOException {
        Map<Integer, List<Path>> found =
                files(folders, group).stream().collect(Collectors.groupingBy(Volumes::numberOf));
        List<Shelved> all = new ArrayList<>();
        var volumes = new Volumes(
                folders.stream().map(folder -> folderOf(folder, group)).toList(), all);
        try {
            for (Path path = ofKind(VOLUME, found.get(1));
                    path != null;
                    path = ofKind(VOLUME, found.get(all.size() + 1))) {
                try (Volume volume = new Volume(path)) {
                    if (volume.revision() != Daybook.REVISION || !volume.start().equals(volumes.end())) {
                        break;
                    }
                    Table table = tableAfter(volume.summary(), found.get(all.size() + 1));
                    all.add(new Shelved(volume.summary(), volume.holdingsMoved(), table));
                }
            }
        } catch (IOException damaged) {
            // It is written again, with all that follow.
        }
        return volumes;
    }

    private static @Nullable Path ofKind(String kind, @Nullable List<Path> paths) {
        return paths == null
                ? null
                : paths.stream()
                        .filter(path -> path.toString().endsWith(kind))
                        .findFirst()
                        .orElse(null);
    }

    private static @Nullable Table tableAfter(Volume.Summary volume, @Nullable List<Path> paths) throws IOException {
        for (String kind : List.of(DAILY, INTERIM)) {
            Path path = ofKind(kind, paths);
            if (path != null) {
                try (SealedFile file = new SealedFile(path)) {
                    TableContents contents = file.trailer(TableContents.CODEC);
                    return contents.end.equals(volume.end()) ? new Table(kind, contents.rows.keys()) : null;
                }
            }
        }
        return null;
    }

    /** Moves one file of a day before this one from the first folder to the second. Returns whether there was any. */
    static boolean archiveOne(List<Path> folders, int group, LocalDate firstKept) throws IOException {
        Optional<Path> old = files(folders.subList(0, 1), group).stream()
                .filter(path -> numberOf(path) > 0 && !path.toString().endsWith(INTERIM))
                .filter(path -> path.getFileName().toString().compareTo(firstKept.toString()) < 0)
                .findAny();
        if (old.isPresent()) {
            Path archive = folderOf(folders.get(1), group);
            Sealer.makeFolder(folders.get(1));
            Sealer.makeFolder(archive);
            Sealer.copy(old.get(), archive.resolve(old.get().getFileName()));
            Files.deleteIfExists(old.get());
        }
        return old.isPresent();
    }

    /** Deletes the files of later volumes, the last first, so that a crash leaves none that follows a break. */
    static void deleteAfter(int number, List<Path> folders, int group) throws IOException {
        List<Path> later = files(folders, group).stream()
                .filter(path -> numberOf(path) > number)
                .sorted(Comparator.comparingInt(Volumes::numberOf).reversed())
                .toList();
        for (Path path : later) {
            Files.delete(path);
        }
        for (Path folder : later.stream().map(Path::getParent).distinct().toList()) {
            Sealer.syncFolder(folder);
        }
    }

    private static int numberOf(Path path) {
        Matcher name = NAME.matcher(path.toString());
        return name.matches() ? Integer.parseInt(name.group(1)) : 0;
    }

    private static List<Path> files(List<Path> folders, int group) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path folder : folders) {
            if (Files.exists(folderOf(folder, group))) {
                try (Stream<Path> listed = Files.list(folderOf(folder, group))) {
                    listed.forEach(files::add);
                }
            }
        }
        return files;
    }

    private static Path folderOf(Path folder, int group) {
        return folder.resolve("daybook-" + group);
    }

    int size() {
        return all.size();
    }

    Volume.Summary summary(int number) {
        return all.get(number - 1).summary;
    }

    Stream<Volume.Summary> summaries() {
        return all.stream().map(Shelved::summary);
    }

    Volume open(int number) throws IOException {
        return open(summary(number), VOLUME, Volume::new);
    }

    Volume.Notes notes(int number) throws Damage {
        try (Volume volume = open(number)) {
            return volume.notes();
        } catch (IOException e) {
            throw new Damage(number, e);
        }
    }

    Volumes through(int number) {
        return new Volumes(folders, all.subList(0, number));
    }

    Volumes with(Volume.Summary summary, Draft.Snapshot events, Balances movements, Volume.Notes notes)
            throws IOException {
        Sealer.makeFolder(folders.get(0));
        Volume.write(pathOf(summary, VOLUME), end(), summary, events, movements, notes);
        List<Shelved> more = new ArrayList<>(all);
        more.add(new Shelved(summary, movements.size(), null));
        return new Volumes(folders, more);
    }

    /** Writes the balances after the last volume if they are due. Of the interim ones, the one before stays for its readers. */
    Volumes withTable(boolean endsDay) throws IOException {
        List<Shelved> parts = partsOfSum(size());
        Table before = parts.get(0).table;
        long rows = parts.stream().skip(1).mapToLong(Shelved::rows).sum();
        long rowsBefore = before == null ? parts.get(0).rows : before.rows;
        if (!endsDay
                && rows < ROWS_FOR_EACH_OF_A_TABLE * Math.max(1, rowsBefore)
                && parts.size() < MOST_VOLUMES_A_TABLE) {
            return this;
        }
        Shelved last = all.get(size() - 1);
        String kind = endsDay ? DAILY : INTERIM;
        List<Shelved> next = new ArrayList<>(all);
        try (Sealer file = new Sealer(pathOf(last.summary, kind))) {
            var section = new SortedSection.Builder(file);
            sum(size(), 0, (holding, sum) -> {
                section.add(holding, sum);
                return true;
            });
            SortedSection written = section.finish();
            file.seal(TableContents.CODEC.encode(new TableContents(end(), written)));
            next.set(size() - 1, new Shelved(last.summary, last.rows, new Table(kind, written.keys())));
        }
        for (int i = 0; i < size() - parts.size(); i++) {
            Shelved old = all.get(i);
            if (old.table != null && old.table.kind.equals(INTERIM)) {
                Files.deleteIfExists(pathOf(old.summary, INTERIM));
                next.set(i, new Shelved(old.summary, old.rows, null));
            }
        }
        return new Volumes(folders, next);
    }

    /** Gives the balances at a volume's end that are not zero, in the order of holdings. */
    void sum(int number, long fromHolding, Rows rows) throws IOException {
        record Part(int volume, SortedSection.Cursor cursor) {}
        List<AutoCloseable> open = new ArrayList<>();
        var parts = new PriorityQueue<Part>(Comparator.comparingLong(part -> part.cursor.key()));
        int reading = 0;
        try {
            for (Shelved part : partsOfSum(number)) {
                reading = part.summary.number();
                parts.add(new Part(reading, cursorOf(part, fromHolding, open)));
            }
            var sum = new Balances.Sum();
            for (boolean more = true; more && parts.element().cursor.key() != SortedSection.Cursor.END; ) {
                long holding = parts.element().cursor.key();
                sum.set(0, 0);
                while (parts.element().cursor.key() == holding) {
                    Part part = parts.remove();
                    reading = part.volume;
                    sum.add(part.cursor.value());
                    part.cursor.next();
                    parts.add(part);
                }
                reading = 0;
                more = sum.isZero() || rows.take(holding, sum.encode());
            }
        } catch (IOException e) {
            throw reading == 0 ? e : new Damage(reading, e);
        } finally {
            CloseHelper.quietCloseAll(open);
        }
    }

    private SortedSection.Cursor cursorOf(Shelved part, long fromHolding, List<AutoCloseable> open) throws IOException {
        if (part.table != null) {
            SealedFile file = open(part.summary, part.table.kind, SealedFile::new);
            open.add(file);
            return file.trailer(TableContents.CODEC).rows.from(file, fromHolding);
        }
        Volume volume = open(part.summary.number());
        open.add(volume);
        return volume.movementsFrom(fromHolding);
    }

    /** Back to the last one with a table, or to the first of the period, whose opening starts from nothing. */
    private List<Shelved> partsOfSum(int number) {
        int first = number;
        while (first > 1
                && all.get(first - 1).table == null
                && summary(first - 1).end().periods() == summary(number).end().periods()) {
            first--;
        }
        return all.subList(first - 1, number);
    }

    private Place end() {
        return all.isEmpty() ? Place.START : summary(size()).end();
    }

    /** A file may move to the archive at any moment. */
    private <T> T open(Volume.Summary volume, String kind, Opener<T> opener) throws IOException {
        try {
            return opener.open(pathOf(volume, kind));
        } catch (NoSuchFileException e) {
            return opener.open(
                    folders.get(folders.size() - 1).resolve(pathOf(volume, kind).getFileName()));
        }
    }

    private Path pathOf(Volume.Summary volume, String kind) {
        return folders.get(0)
                .resolve(String.format(
                        Locale.ROOT, "%s.%09d.%s", LocalDate.ofEpochDay(volume.day()), volume.number(), kind));
    }
}
