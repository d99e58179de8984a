package io.kestrel.ledger.statement;

import io.kestrel.ledger.files.SealedFile;
import io.kestrel.ledger.files.Sealer;
import io.kestrel.ledger.files.Section;
import io.kestrel.platform.real.PrivateFiles;
import io.kestrel.protocol.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Pattern NAME = Pattern.compile(".*\\.([0-9]{9})\\.(" + VOLUME + "|" + DAILY + "|" + INTERIM + ")");
    private static final Codec<Section> TABLE = Codec.of(Section.class);

    private static final int ROWS_FOR_EACH_OF_A_TABLE = 8;
    private static final int MOST_VOLUMES_A_TABLE = 64;

    private final Path folder;
    private final List<Shelved> all;

    private record Shelved(Volume.Summary summary, Path path, long rows, @Nullable Table table) {}

    private record Table(Path path, long rows) {
        boolean isInterim() {
            return path.toString().endsWith(INTERIM);
        }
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

    private Volumes(Path folder, List<Shelved> all) {
        this.folder = folder;
        this.all = all;
    }

    /** As far as they can be read without a break. New ones go to the first of the folders. */
    static Volumes in(List<Path> folders, int group) throws IOException {
        Map<Integer, Path> volumes = new HashMap<>();
        Map<Integer, Path> tables = new HashMap<>();
        for (Path path : files(folders, group)) {
            Matcher name = NAME.matcher(path.toString());
            if (name.matches()) {
                (name.group(2).equals(VOLUME) ? volumes : tables).putIfAbsent(Integer.valueOf(name.group(1)), path);
            }
        }
        List<Shelved> all = new ArrayList<>();
        for (Path path = volumes.get(1); path != null; path = volumes.get(all.size() + 1)) {
            try (Volume volume = new Volume(path)) {
                all.add(new Shelved(volume.summary(), path, volume.holdingsMoved(), table(tables.get(all.size() + 1))));
            } catch (IOException damaged) {
                break;
            }
        }
        return new Volumes(folderOf(folders.get(0), group), all);
    }

    private static @Nullable Table table(@Nullable Path path) throws IOException {
        if (path == null) {
            return null;
        }
        try (SealedFile file = new SealedFile(path)) {
            return new Table(path, file.trailer(TABLE).keys());
        }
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
        return new Volume(all.get(number - 1).path);
    }

    Volume.Notes notes(int number) throws Damage {
        try (Volume volume = open(number)) {
            return volume.notes();
        } catch (IOException e) {
            throw new Damage(number, e);
        }
    }

    Volumes through(int number) {
        return new Volumes(folder, all.subList(0, number));
    }

    Volumes with(Volume.Summary summary, Draft.Snapshot events, Balances movements, Volume.Notes notes)
            throws IOException {
        if (!Files.isDirectory(folder)) {
            PrivateFiles.folder(folder);
        }
        Path path = pathOf(summary, VOLUME);
        Volume.write(path, summary, events, movements, notes);
        List<Shelved> more = new ArrayList<>(all);
        more.add(new Shelved(summary, path, movements.size(), null));
        return new Volumes(folder, more);
    }

    /** Writes the balances after the last volume if they are due. Of the interim ones, the one before stays for its readers. */
    Volumes withTable(boolean endsDay) throws IOException {
        List<Shelved> parts = partsOfSum(size());
        Table before = parts.get(0).table;
        long rows = parts.stream().skip(1).mapToLong(Shelved::rows).sum();
        long rowsBefore = before == null ? parts.get(0).rows : before.rows;
        if (!endsDay && rows < ROWS_FOR_EACH_OF_A_TABLE * Math.max(1, rowsBefore) && parts.size() < MOST_VOLUMES_A_TABLE) {
            return this;
        }
        Shelved last = all.get(size() - 1);
        Path path = pathOf(last.summary, endsDay ? DAILY : INTERIM);
        List<Shelved> next = new ArrayList<>(all);
        try (Sealer file = new Sealer(path)) {
            var section = new Section.Builder(file);
            sum(size(), 0, (holding, sum) -> {
                section.add(holding, sum);
                return true;
            });
            Section written = section.finish();
            file.seal(TABLE.encode(written));
            next.set(size() - 1, new Shelved(last.summary, last.path, last.rows, new Table(path, written.keys())));
        }
        for (int i = 0; i < size() - parts.size(); i++) {
            Shelved old = all.get(i);
            if (old.table != null && old.table.isInterim()) {
                Files.deleteIfExists(old.table.path);
                next.set(i, new Shelved(old.summary, old.path, old.rows, null));
            }
        }
        return new Volumes(folder, next);
    }

    /** Gives the balances at a volume's end that are not zero, in the order of holdings. */
    void sum(int number, long fromHolding, Rows rows) throws IOException {
        record Part(int volume, Section.Cursor cursor) {}
        List<AutoCloseable> open = new ArrayList<>();
        var parts = new PriorityQueue<Part>(Comparator.comparingLong(part -> part.cursor.key()));
        int reading = 0;
        try {
            for (Shelved part : partsOfSum(number)) {
                reading = part.summary.number();
                parts.add(new Part(reading, cursorOf(part, fromHolding, open)));
            }
            var sum = new Balances.Sum();
            for (boolean more = true; more && parts.element().cursor.key() != Section.Cursor.END; ) {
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

    private static Section.Cursor cursorOf(Shelved part, long fromHolding, List<AutoCloseable> open)
            throws IOException {
        if (part.table != null) {
            var file = new SealedFile(part.table.path);
            open.add(file);
            return file.trailer(TABLE).from(file, fromHolding);
        }
        var volume = new Volume(part.path);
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

    private Path pathOf(Volume.Summary volume, String kind) {
        return folder.resolve(
                String.format(Locale.ROOT, "%s.%09d.%s", LocalDate.ofEpochDay(volume.day()), volume.number(), kind));
    }
}
