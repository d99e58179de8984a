package io.kestrel.requests.parquet;

import com.github.luben.zstd.Zstd;
import io.kestrel.protocol.Checksum;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Base64;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/** Reads a file of {@link ParquetWriter}'s. Whatever fails a checksum is a {@link DamagedException}. */
public final class ParquetReader implements Closeable {
    private static final int PAIR_BYTES = 2 * Integer.BYTES;
    private static final int PIECE_BYTES = 256 << 10;

    private final Path path;
    private final FileChannel channel;
    private final FileMetaData footer;
    private final long dataBytes;
    private final int dataChecksum;

    private ParquetReader(Path path, FileChannel channel) throws IOException {
        this.path = path;
        this.channel = channel;
        ByteBuffer end = read(channel.size() - PAIR_BYTES, PAIR_BYTES);
        int footerBytes = end.getInt(0);
        require(end.getInt(Integer.BYTES) == ParquetWriter.MAGIC && footerBytes > 0);
        dataBytes = channel.size() - footerBytes - 2 * PAIR_BYTES;
        ByteBuffer tail = read(dataBytes, PAIR_BYTES + footerBytes);
        dataChecksum = tail.getInt(0);
        require(tail.getInt(Integer.BYTES) == Checksum.extend(0, new UnsafeBuffer(tail), PAIR_BYTES, footerBytes));
        footer = Util.readFileMetaData(
                new ByteArrayInputStream(tail.array(), tail.arrayOffset() + PAIR_BYTES, footerBytes));
    }

    public static ParquetReader open(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path);
        try {
            return new ParquetReader(path, channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    public byte[] note() {
        return Base64.getDecoder().decode(footer.key_value_metadata.get(0).value);
    }

    /** Of all but the footer. */
    public int dataChecksum() {
        return dataChecksum;
    }

    /** Reads every byte. */
    public void check() throws IOException {
        var crc = new CRC32C();
        for (long at = 0; at < dataBytes; at += PIECE_BYTES) {
            crc.update(read(at, (int) Math.min(PIECE_BYTES, dataBytes - at)));
        }
        require((int) crc.getValue() == dataChecksum);
    }

    public int groups() {
        return footer.row_groups.size();
    }

    /** Whether a value is between the least and the greatest that a column has in a row group. */
    public boolean mayHave(int group, Column column, long value) {
        Statistics known = chunk(group, column).statistics;
        return known.isSetMin_value()
                && valueOf(known.getMin_value()) <= value
                && value <= valueOf(known.getMax_value());
    }

    /** A column that is newer than the file is all null. */
    public long[] read(int group, Column column) throws IOException {
        RowGroup rows = footer.row_groups.get(group);
        if (column.index() >= rows.columns.size()) {
            return LongStream.generate(column::absent).limit(rows.num_rows).toArray();
        }
        ColumnMetaData chunk = chunk(group, column);
        boolean coded = chunk.isSetDictionary_page_offset();
        ByteBuffer bytes =
                read(coded ? chunk.dictionary_page_offset : chunk.data_page_offset, (int) chunk.total_compressed_size);
        require(chunk.key_value_metadata
                .get(0)
                .value
                .equals(Integer.toHexString(Checksum.extend(0, new UnsafeBuffer(bytes)))));
        var pages = new ByteArrayInputStream(bytes.array(), bytes.arrayOffset(), bytes.limit());
        var decoder = new Decoder(column);
        if (coded) {
            PageHeader header = Util.readPageHeader(pages);
            decoder.takeDictionary(contents(header, pages), header.dictionary_page_header.num_values);
        }
        PageHeader header = Util.readPageHeader(pages);
        return decoder.rows(contents(header, pages), header.data_page_header.encoding, (int) chunk.num_values);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private ColumnMetaData chunk(int group, Column column) {
        return footer.row_groups.get(group).columns.get(column.index()).meta_data;
    }

    private static byte[] contents(PageHeader header, InputStream pages) throws IOException {
        byte[] page = new byte[header.uncompressed_page_size + Long.BYTES];
        Zstd.decompress(page, pages.readNBytes(header.compressed_page_size));
        return page;
    }

    private static long valueOf(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
    }

    private ByteBuffer read(long offset, int length) throws IOException {
        require(offset >= 0);
        ByteBuffer bytes = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        while (bytes.hasRemaining()) {
            require(readSome(bytes, offset + bytes.position()) > 0);
        }
        return bytes.flip();
    }

    /** A file that opens and cannot be read has a bad sector. */
    private int readSome(ByteBuffer bytes, long offset) {
        try {
            return channel.read(bytes, offset);
        } catch (IOException badSector) {
            return -1;
        }
    }

    private void require(boolean sound) throws DamagedException {
        if (!sound) {
            throw new DamagedException(path);
        }
    }
}
