package io.kestrel.requests;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.requests.parquet.DamagedException;
import io.kestrel.requests.parquet.ParquetReader;
import io.kestrel.requests.parquet.ParquetWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The folder with one copy of one group's record: sealed parts, and after them spools. A part makes way only for a sound one that
 * {@link Summary#holds holds} it, so parts may overlap. Any thread may read it. Only its {@link Recorder} touches the spools.
 */
public final class Shelf {
    private static final Comparator<Part> BY_END = Comparator.comparing(Part::end)
            .thenComparingLong(Part::afterId)
            .thenComparingLong(Part::firstMs)
            .thenComparingLong(Part::lastMs);

    final Path folder;
    final String cluster;
    final LifeEnds lifeEnds;

    private final NavigableSet<Part> sealed = new ConcurrentSkipListSet<>(BY_END);

    private final ReplacedParts replaced = new ReplacedParts();

    /** Sealed parts that have been found damaged or missing. */
    private final Set<Part> doubted = ConcurrentHashMap.newKeySet();

    /** The most IDs that a sealed part has had. It bounds the search for overlaps. */
    private volatile long longest;

    /** By their starts. Read it first, so that a part that is being sealed is seen at least once. */
    private final NavigableMap<Point, Part> spooled = new TreeMap<>();

    private volatile boolean loaded;

    /** Answers from the files as they were when the recorder last failed, until it has loaded them again. */
    private volatile @Nullable RequestSource asLeft;

    /** Set when a part may have gone missing, for the {@link Curator}. */
    volatile boolean needsCare;

    /** Rises whenever the recorder has passed over parts that another copy may have. */
    final AtomicInteger jumps = new AtomicInteger();

    /** Reads nothing yet. {@code parent} is a ledger's data folder, or a backup. */
    public Shelf(Path parent, String cluster, int omsGroup) {
        this(parent.resolve(Streams.requests(omsGroup)), cluster);
    }

    private Shelf(Path folder, String cluster) {
        this.folder = folder;
        this.cluster = cluster;
        lifeEnds = new LifeEnds(folder);
    }

    public RequestSource source() {
        var current = new ShelfReader(this);
        return question -> Objects.requireNonNullElse(asLeft, current).ask(question);
    }

    /** For the recorder, when it cannot write. Loading writes too, but reading does not. */
    void keepReadable() {
        try {
            asLeft = Files.isDirectory(folder) ? new Shelf(folder, cluster).stopped() : null;
        } catch (IOException unreadableToo) {
            asLeft = null;
        }
    }

    /** For a shelf that no process is writing. It changes nothing. */
    public RequestSource stopped() throws IOException {
        List<Path> spools = list();
        for (Path file : spools) {
            try (var mapped = new Spool.Mapped(file, cluster)) {
                long lastId = mapped.visit(Long.MAX_VALUE, offset -> {}).id();
                putSpooled(
                        Part.spooled(mapped.header.life(), mapped.header.after().id(), lastId));
            } catch (DamagedException ignored) {
                // Its header was being written, so it has no messages.
            }
        }
        loaded = true;
        return source();
    }

    /** Finds the sealed parts by their names, and returns the spools in their order. */
    synchronized List<Path> list() throws IOException {
        sealed.clear();
        spooledParts().forEach(this::removeSpooled);
        List<Path> spools = new ArrayList<>();
        List<Path> files = files();
        lifeEnds.load(files);
        for (Path file : files) {
            Part.ofFile(file).filter(part -> isInPlace(part, file)).ifPresent(this::put);
            if (Part.startOfSpool(file).isPresent()) {
                spools.add(file);
            }
        }
        spools.sort(Comparator.comparing(file -> Part.startOfSpool(file).orElseThrow()));
        return spools;
    }

    /** Takes in the parts after a point whose files have come back, as those of a moved day do with its storage. */
    void findReturned(Point after) throws IOException {
        for (Path file : files()) {
            Part part = Part.ofFile(file).orElse(null);
            if (part == null || sealed.contains(part) || !after.isBefore(part.end())) {
                continue;
            }
            try {
                if (isInPlace(part, file)) {
                    takeBack(part, file);
                } else {
                    copyIn(part, file);
                }
            } catch (DamagedException | NoSuchFileException ignored) {
                // It stays a gap.
            }
        }
    }

    private void takeBack(Part part, Path file) throws IOException {
        if (doubted.contains(part)) {
            checkFiles(part);
        }
        synchronized (this) {
            if (Files.exists(file)) {
                put(part);
                noteEnd(part);
            }
        }
    }

    /** For the parts of an earlier release, and those that were installed just before a crash. */
    void noteEnds() throws IOException {
        for (Part part : sealed.descendingSet()) {
            noteEnd(part);
        }
    }

    private void noteEnd(Part part) throws IOException {
        if (!lifeEnds.reaches(part.end()) && mayHaveRequestOrResult(part)) {
            lifeEnds.extendTo(part.end());
        }
    }

    private boolean mayHaveRequestOrResult(Part part) throws IOException {
        try (ParquetReader requests = ParquetReader.open(part.fileIn(folder, PartTable.REQUESTS));
                ParquetReader results = ParquetReader.open(part.fileIn(folder, PartTable.RESULTS))) {
            boolean found = requests.groups() > 0;
            for (int group = 0; group < results.groups() && !found; group++) {
                found = !LongStream.of(results.read(group, Results.KIND)).allMatch(Results::isCensusKind);
            }
            return found;
        } catch (DamagedException | NoSuchFileException e) {
            return true;
        }
    }

    /** From behind a link that has been set aside. */
    private void copyIn(Part part, Path file) throws IOException {
        try (Drafts drafts = drafts(part)) {
            for (PartTable table : PartTable.values()) {
                try (OutputStream out = Files.newOutputStream(drafts.of(table))) {
                    Files.copy(file.resolveSibling(part.fileIn(folder, table).getFileName()), out);
                }
                sync(drafts.of(table));
            }
            check(drafts.results(), part);
            install(check(drafts.requests(), part), drafts);
        }
    }

    private boolean isInPlace(Part part, Path file) {
        return file.equals(part.fileIn(folder, PartTable.REQUESTS));
    }

    /** Whether its day has been moved to storage that is not there. */
    boolean isAway(Part part) {
        return part.sealed() && Files.isSymbolicLink(dayOf(part)) && !Files.exists(dayOf(part));
    }

    private List<Path> files() throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), 2, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                files.add(file);
                return FileVisitResult.CONTINUE;
            }

            /** Other threads rename and delete files meanwhile. */
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
                return e instanceof NoSuchFileException ? FileVisitResult.CONTINUE : super.visitFileFailed(file, e);
            }
        });
        return files;
    }

    boolean isLoaded() {
        return loaded;
    }

    void requireLoaded() {
        if (!loaded) {
            throw new KestrelException("it has yet to read " + folder);
        }
    }

    void setLoaded(boolean now) {
        loaded = now;
        if (now) {
            asLeft = null;
            onJump();
        }
    }

    void onJump() {
        jumps.incrementAndGet();
        needsCare = true;
    }

    void putSpooled(Part part) {
        synchronized (spooled) {
            spooled.put(part.start(), part);
        }
    }

    void removeSpooled(Part part) {
        synchronized (spooled) {
            spooled.remove(part.start());
        }
    }

    private List<Part> spooledParts() {
        synchronized (spooled) {
            return List.copyOf(spooled.values());
        }
    }

    /** In the order of their ends. */
    NavigableSet<Part> sealedParts() {
        return Collections.unmodifiableNavigableSet(sealed);
    }

    /** It starts at the last dated part before the first that reaches {@code fromMs}, so that a reader sees how those two join. */
    Stream<Part> after(Point point, long fromMs) {
        requireLoaded();
        List<Part> open = spooledParts();
        NavigableSet<Part> later = endingAfter(point);
        Optional<Part> before = later.stream()
                .takeWhile(part -> part.lastMs() < fromMs)
                .filter(Part::isDated)
                .reduce((first, second) -> second);
        return Stream.concat(
                before.map(part -> later.tailSet(part, true)).orElse(later).stream(),
                open.stream().filter(part -> point.isBefore(part.end())));
    }

    /**
     * The part of that name, even if it has been replaced, or one that starts with its messages: a spool that has grown or been sealed,
     * or that is yet to be. It looks in the order in which parts move on, so it misses none.
     */
    Optional<Part> find(Part named) {
        if (named.sealed() && (sealed.contains(named) || replaced.filesOf(named).isPresent())) {
            return Optional.of(named);
        }
        List<Part> own = new ArrayList<>(spooledParts());
        if (!named.sealed()) {
            own.addAll(overlapping(named));
            own.addAll(replaced.parts());
        }
        return own.stream()
                .filter(part -> part.start().equals(named.start()) && part.contains(named))
                .findFirst();
    }

    /** Only inside {@link #steadily}, since a part's files move when it is replaced. */
    Path fileOf(Part part, PartTable table) {
        return replaced.filesOf(part)
                .filter(files -> !sealed.contains(part))
                .map(files -> files.of(table))
                .orElseGet(() -> part.fileIn(folder, table));
    }

    interface FileReading<T> {
        T get() throws IOException;
    }

    /** If it fails, it is done again while no part can be replaced. Only that can show damage. */
    <T> T steadily(FileReading<T> reading) throws IOException {
        try {
            return reading.get();
        } catch (DamagedException | NoSuchFileException perhapsMoved) {
            synchronized (this) {
                return reading.get();
            }
        }
    }

    /** Whether it has some message under each ID of a part. */
    boolean covers(Part other) {
        long reachedId = other.afterId();
        for (Part own : sharingIdsWith(other)) {
            reachedId = own.afterId() <= reachedId ? Math.max(reachedId, own.lastId()) : reachedId;
        }
        return reachedId >= other.lastId();
    }

    /** Whether it is proved to have every message of another copy's part. */
    boolean holds(Part other, RequestSource from) throws IOException {
        if (other.sealed() && sealed.contains(other)) {
            return true;
        }
        for (Part own : sharingIdsWith(other)) {
            if (own.contains(other)
                    && describeIfSound(own)
                            .filter(summary -> summary.holds(RequestRecord.describe(from, other)))
                            .isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** Spools too, in the order of their starts. */
    private List<Part> sharingIdsWith(Part other) {
        return Stream.concat(spooledParts().stream().filter(other::overlaps), overlapping(other).stream())
                .sorted(Comparator.comparing(Part::start))
                .toList();
    }

    /** Empty too if it is a spool that has been sealed meanwhile. */
    Optional<Summary> describeIfSound(Part part) throws IOException {
        try {
            return Optional.of(describe(part));
        } catch (DamagedException | NoSuchFileException e) {
            if (part.sealed()) {
                onDamage(part);
            }
            return Optional.empty();
        }
    }

    Summary describe(Part part) throws IOException {
        if (part.sealed()) {
            return steadily(() -> {
                Path file = fileOf(part, PartTable.REQUESTS);
                try (ParquetReader reader = ParquetReader.open(file)) {
                    return summaryIn(reader, part, file);
                }
            });
        }
        Path file = part.fileIn(folder, PartTable.REQUESTS);
        try (var rows = new SpooledRows(file, cluster, part.lastId(), Question.Filter.NONE)) {
            return rows.summary();
        }
    }

    Summary summaryIn(ParquetReader reader, Part part, Path file) throws IOException {
        Summary summary = Summary.CODEC.decode(new UnsafeBuffer(reader.note()));
        Summary.requireOwn(file, summary.format(), summary.cluster(), cluster);
        if (!summary.part().equals(part)) {
            throw new DamagedException(file);
        }
        return summary;
    }

    /** Reads every byte of a file that is to be a sealed part's. */
    Summary check(Path file, Part part) throws IOException {
        try (ParquetReader reader = ParquetReader.open(file)) {
            Summary summary = summaryIn(reader, part, file);
            reader.check();
            return summary;
        }
    }

    /** Reads every byte of a sealed part, and returns whether it is sound. */
    boolean checkSealed(Part part) throws IOException {
        try {
            checkFiles(part);
            return true;
        } catch (DamagedException | NoSuchFileException e) {
            onDamage(part);
            return false;
        }
    }

    /** Equal for sealed parts with the same bytes, and never zero. */
    long fingerprintOf(Part part) throws IOException {
        long both = 0;
        for (PartTable table : PartTable.values()) {
            int checksum = steadily(() -> {
                try (ParquetReader reader = ParquetReader.open(fileOf(part, table))) {
                    return reader.dataChecksum();
                }
            });
            both = both << Integer.SIZE | Integer.toUnsignedLong(checksum);
        }
        return both == 0 ? 1 : both;
    }

    private void checkFiles(Part part) throws IOException {
        for (PartTable table : PartTable.values()) {
            steadily(() -> check(fileOf(part, table), part));
        }
    }

    boolean hasAccepted(RecordGap gap) {
        return Files.exists(noteOf(gap));
    }

    void accept(RecordGap gap) throws IOException {
        sync(PrivateFiles.file(noteOf(gap)));
        sync(folder);
    }

    private Path noteOf(RecordGap gap) {
        return folder.resolve(gap.from().life() + "-" + gap.from().id() + "-"
                + gap.to().life() + "-" + gap.to().id() + ".accepted");
    }

    /** A sealed part is forgotten, so that it is copied again over whatever is left of it. A spool is read anew. */
    void onDamage(Part part) {
        needsCare = true;
        if (part.sealed()) {
            doubted.add(part);
            sealed.remove(part);
        } else {
            loaded = false;
        }
    }

    /** Makes the Parquet files of a spool, which the caller then deletes. */
    void seal(Path spool, long lastId) throws IOException {
        seal(spool, lastId, () -> {});
    }

    void seal(Path spool, long lastId, Runnable beforeInstalling) throws IOException {
        try (Drafts drafts = draft(spool, lastId)) {
            Summary summary = checkAgainst(spool, lastId, drafts);
            beforeInstalling.run();
            install(summary, drafts);
        }
    }

    Drafts draft(Path spool, long lastId) throws IOException {
        try (var rows = new SpooledRows(spool, cluster, lastId, Question.Filter.ALL)) {
            Summary summary = rows.summary();
            Drafts drafts = drafts(summary.part());
            try {
                for (PartTable table : PartTable.values()) {
                    try (var out = new ParquetWriter(drafts.of(table), table.columns())) {
                        rows.read(table, 0, row -> {
                            out.add(row);
                            return true;
                        });
                        out.finish(Writer.copyOf(Summary.CODEC.encode(summary)).byteArray());
                    }
                }
            } catch (IOException | RuntimeException e) {
                drafts.close();
                throw e;
            }
            return drafts;
        }
    }

    /** See {@link SealCheck}. */
    Summary checkAgainst(Path spool, long lastId, Drafts drafts) throws IOException {
        try (var rows = new SpooledRows(spool, cluster, lastId, Question.Filter.ALL)) {
            Summary summary = rows.summary();
            for (PartTable table : PartTable.values()) {
                if (!check(drafts.of(table), summary.part()).equals(summary)
                        || !SealCheck.hasSameRows(drafts.of(table), table, rows)) {
                    throw new IOException("what was sealed differs from " + spool + "; test this host's memory");
                }
            }
            return summary;
        }
    }

    synchronized Drafts drafts(Part part) throws IOException {
        Path day = dayOf(part);
        if (isAway(part)) {
            // The storage may yet return, with parts that no other copy has.
            Files.move(day, Path.of(day + ".away-" + UUID.randomUUID()));
        }
        if (!Files.exists(day)) {
            PrivateFiles.folder(day);
            sync(folder);
        }
        return new Drafts(Drafts.in(day), Drafts.in(day));
    }

    synchronized void deleteReplaced() throws IOException {
        replaced.delete(any -> true);
    }

    void deleteDrafts() throws IOException {
        deleteReplaced();
        for (Path file : files()) {
            if (file.toString().endsWith(Drafts.SUFFIX)) {
                Files.deleteIfExists(file);
            }
        }
    }

    /** Gives two synced drafts their names, unless another part holds theirs. That of the requests comes last, and makes the part count. */
    synchronized void install(Summary summary, Drafts drafts) throws IOException {
        Part part = summary.part();
        List<Part> held = new ArrayList<>();
        for (Part own : overlapping(part)) {
            Summary other = describeIfSound(own).orElse(null);
            if (other != null && other.holds(summary) && checkSealed(own)) {
                // A reader may have listed the spool that they were made from.
                if (!own.equals(part)) {
                    keepReplaced(part, drafts);
                }
                return;
            } else if (other != null && summary.holds(other)) {
                held.add(own);
            } else if (other != null && own.equals(part)) {
                throw new IOException(part.fileIn(folder, PartTable.REQUESTS) + " has other messages under these IDs");
            }
        }
        for (PartTable table : List.of(PartTable.RESULTS, PartTable.REQUESTS)) {
            Files.move(drafts.of(table), part.fileIn(folder, table), StandardCopyOption.ATOMIC_MOVE);
        }
        sync(dayOf(part));
        put(part);
        noteEnd(part);
        for (Part shorter : held) {
            if (!shorter.equals(part)) {
                keepReplaced(
                        shorter,
                        new Drafts(
                                shorter.fileIn(folder, PartTable.REQUESTS), shorter.fileIn(folder, PartTable.RESULTS)));
            }
        }
    }

    private void keepReplaced(Part part, Drafts files) throws IOException {
        var kept = new Drafts(Drafts.in(dayOf(part)), Drafts.in(dayOf(part)));
        replaced.add(part, kept);
        sealed.remove(part);
        for (PartTable table : PartTable.values()) {
            if (Files.exists(files.of(table))) {
                Files.move(files.of(table), kept.of(table), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    synchronized void delete(Part part) throws IOException {
        sealed.remove(part);
        for (PartTable table : PartTable.values()) {
            Files.deleteIfExists(part.fileIn(folder, table));
        }
        replaced.delete(part::overlaps);
        deleteDayIfEmpty(part.fileIn(folder, PartTable.REQUESTS));
    }

    static void deleteDayIfEmpty(Path deletedFile) throws IOException {
        Path day = requireNonNull(deletedFile.getParent());
        // The day may be a symbolic link, which could be deleted whatever lies behind it.
        try (Stream<Path> rest = Files.list(day)) {
            if (rest.findAny().isEmpty()) {
                Files.delete(day);
            }
        } catch (NoSuchFileException ignored) {
            // It is gone already, or its storage is away.
        }
    }

    private Path dayOf(Part part) {
        return requireNonNull(part.fileIn(folder, PartTable.REQUESTS).getParent());
    }

    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private void put(Part part) {
        longest = Math.max(longest, part.lastId() - part.afterId());
        sealed.add(part);
    }

    /** The sealed parts that share IDs with one. */
    List<Part> overlapping(Part other) {
        return endingAfter(other.start()).stream()
                .takeWhile(own -> own.life() == other.life() && own.lastId() - longest < other.lastId())
                .filter(other::overlaps)
                .toList();
    }

    private NavigableSet<Part> endingAfter(Point point) {
        return sealed.tailSet(Part.spooled(point.life(), Long.MAX_VALUE, point.id()), false);
    }
}
