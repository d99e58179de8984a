package io.kestrel.requests;

import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Recorded.Point;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * For each life, the end of the last sealed part that is known to have a request or a result. No later part names those that a restore
 * has undone, so only this shows that they are missing. Each is the name of an empty file beside the days, which stays when they are moved.
 */
final class LifeEnds {
    private static final Pattern NAME = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})\\.reached");

    private final Path folder;
    private final Map<Long, Point> byLife = new ConcurrentSkipListMap<>();

    LifeEnds(Path folder) {
        this.folder = folder;
    }

    synchronized void load(List<Path> files) {
        byLife.clear();
        files.stream()
                .map(file -> NAME.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .map(name -> new Point(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .sorted()
                .forEachOrdered(end -> byLife.put(end.life(), end));
    }

    List<Point> all() {
        return List.copyOf(byLife.values());
    }

    boolean reaches(Point end) {
        return !byLife.getOrDefault(end.life(), Point.START).isBefore(end);
    }

    synchronized void extendTo(Point end) throws IOException {
        if (!reaches(end)) {
            PrivateFiles.file(fileOf(end));
            Shelf.sync(folder);
            Point earlier = byLife.put(end.life(), end);
            if (earlier != null) {
                Files.deleteIfExists(fileOf(earlier));
            }
        }
    }

    private Path fileOf(Point end) {
        return folder.resolve(end.life() + "-" + end.id() + ".reached");
    }
}
