package io.kestrel.platform;

import java.nio.*; import java.nio.channels.*; import java.nio.file.*; import java.util.concurrent.atomic.*;
public final class Trace {
  static final LongBuffer B; static final AtomicInteger N = new AtomicInteger(); static final int MAX = 3 << 21;
  public static volatile boolean on;
  static { LongBuffer b = null; String d = System.getenv("KTRACE");
    if (d != null) try (var c = FileChannel.open(Path.of(d, "t" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      b = c.map(FileChannel.MapMode.READ_WRITE, 0, 8L * MAX).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer(); for (int i = 0; i < MAX; i += 512) b.put(i, 0); } catch (java.io.IOException e) { throw new RuntimeException(e); }
    B = b; }
  public static void name(String n) { if (B != null && n.matches(".*-1-[abc]")) { on = true; try { Files.writeString(Path.of(System.getenv("KTRACE"), "n" + ProcessHandle.current().pid()), n); } catch (java.io.IOException e) {} } }
  public static void at(int type, long a) { if (on) { int i = N.getAndAdd(2); if (i + 2 < MAX && i >= 0) { B.put(i, System.nanoTime()); B.put(i + 1, a << 8 | type); } } }
}