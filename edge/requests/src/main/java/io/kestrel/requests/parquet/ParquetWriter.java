package io.kestrel.requests.parquet;

import com.github.luben.zstd.ZstdCompressCtx;
import io.kestrel.platform.real.cores.Writeback;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Checksum;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * Writes one file. Each page has Parquet's own checksum. That leaves out the pages' headers and the footer, so the footer has one
 * for each column chunk. And eight bytes before the footer, which other readers pass over, have the CRC-32C of all before them and that of the footer.
 */
public final class ParquetWriter implements Closeable {
    static final int GROUP_ROWS = 1 << 15;
    static final int MAGIC = 0x31524150;
    static final String NOTE_KEY = "kestrel";
    private static final int ZSTD_LEVEL = 1;

    private final Path path;
    private final List<Column> columns;
    private final FileChannel channel;
    private final CheckedOutputStream file;
    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    private final List<Encoder> encoders;
    private final byte[] compressed = new byte[2 * GROUP_ROWS * Long.BYTES];
    private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
    private final List<RowGroup> groups = new ArrayList<>();

    /** The latest rows. They become columns while they are still in the cache. */
    private final long[][] batch;

    private int batched;
    private int rows;
    private long offset;

    /** It replaces any file that is there. */
    public ParquetWriter(Path path, List<Column> columns) throws IOException {
        this.path = path;
        this.columns = columns;
        batch = new long[Encoder.BATCH_ROWS][columns.size()];
        var scratch = new Encoder.Scratch();
        encoders = columns.stream()
                .map(column -> new Encoder(column.absent(), scratch))
                .toList();
        channel = FileChannel.open(
                PrivateFiles.file(path), StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING);
        file = new CheckedOutputStream(Channels.newOutputStream(channel), new CRC32C());
        pages.writeBytes(words(MAGIC));
    }

    public void add(long[] row) throws IOException {
        System.arraycopy(row, 0, batch[batched], 0, batch[batched].length);
        if (++batched == batch.length) {
            endBatch();
        }
        if (++rows == GROUP_ROWS) {
            endGroup();
        }
    }

    /** Ends the file with a note in its footer, and syncs it. */
    public void finish(byte[] note) throws IOException {
        endGroup();
        List<SchemaElement> schema = new ArrayList<>();
        schema.add(new SchemaElement("schema").setNum_children(columns.size()));
        columns.forEach(column -> schema.add(elementOf(column)));
        var footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(
                                2,
                                schema,
                                groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                                groups)
                        .setCreated_by("kestrel")
                        .setColumn_orders(
                                Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())))
                        .setKey_value_metadata(List.of(new KeyValue(NOTE_KEY)
                                .setValue(Base64.getEncoder().encodeToString(note)))),
                footer);
        file.write(
                words((int) file.getChecksum().getValue(), Checksum.extend(0, new UnsafeBuffer(footer.toByteArray()))));
        footer.writeBytes(words(footer.size(), MAGIC));
        footer.writeTo(file);
        Writeback.inSteps(path, 0, channel.size());
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        zstd.close();
        channel.close();
    }

    private static SchemaElement elementOf(Column column) {
        var element = new SchemaElement(column.name())
                .setRepetition_type(FieldRepetitionType.OPTIONAL)
                .setType(typeOf(column));
        if (!column.labels().isEmpty()) {
            element.setConverted_type(ConvertedType.UTF8);
        } else if (column.form() == Column.Form.TIME) {
            element.setConverted_type(ConvertedType.TIMESTAMP_MILLIS);
            // Without this, DuckDB and Polars take it for a local time.
            element.setLogicalType(LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MILLIS(new MilliSeconds()))));
        }
        return element;
    }

    private static Type typeOf(Column column) {
        return column.labels().isEmpty() ? Type.INT64 : Type.BYTE_ARRAY;
    }

    private void endBatch() {
        for (int column = 0; batched > 0 && column < encoders.size(); column++) {
            encoders.get(column).take(batch, batched, column);
        }
        batched = 0;
    }

    private void endGroup() throws IOException {
        endBatch();
        flush();
        if (rows > 0) {
            List<ColumnChunk> chunks = new ArrayList<>();
            for (Column column : columns) {
                chunks.add(new ColumnChunk(0).setMeta_data(writeChunk(column)));
            }
            long bytes = chunks.stream()
                    .mapToLong(chunk -> chunk.meta_data.total_uncompressed_size)
                    .sum();
            groups.add(new RowGroup(chunks, bytes, rows));
            rows = 0;
        }
    }

    private ColumnMetaData writeChunk(Column column) throws IOException {
        Encoder encoder = encoders.get(column.index());
        long start = offset;
        var chunk = new ColumnMetaData(
                typeOf(column),
                new ArrayList<>(List.of(Encoding.RLE)),
                List.of(column.name()),
                CompressionCodec.ZSTD,
                rows,
                0,
                0,
                start);
        if (column.form() == Column.Form.REPEATING && encoder.fitsDictionary()) {
            ByteBuffer entries = encoder.dictionary(column.labels());
            writePage(
                    new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
                            .setDictionary_page_header(new DictionaryPageHeader(encoder.entries(), Encoding.PLAIN)),
                    entries,
                    chunk);
            chunk.setDictionary_page_offset(start)
                    .setData_page_offset(offset + pages.size())
                    .addToEncodings(Encoding.PLAIN);
            writeData(Encoding.RLE_DICTIONARY, encoder.codes(), chunk);
        } else if (column.form() == Column.Form.REPEATING || encoder.count == 0) {
            writeData(Encoding.PLAIN, encoder.plain(), chunk);
        } else {
            writeData(Encoding.DELTA_BINARY_PACKED, encoder.deltas(), chunk);
        }
        var statistics = new Statistics().setNull_count((long) rows - encoder.count);
        if (encoder.count > 0 && column.labels().isEmpty()) {
            statistics.setMin_value(bytesOf(encoder.least)).setMax_value(bytesOf(encoder.most));
        }
        String checksum = Integer.toHexString(Checksum.extend(0, new UnsafeBuffer(pages.toByteArray())));
        chunk.setKey_value_metadata(List.of(new KeyValue("crc32c").setValue(checksum)))
                .setTotal_compressed_size(pages.size())
                .setStatistics(statistics);
        flush();
        encoder.clear();
        return chunk;
    }

    private void flush() throws IOException {
        pages.writeTo(file);
        offset += pages.size();
        pages.reset();
    }

    private void writeData(Encoding encoding, ByteBuffer page, ColumnMetaData chunk) throws IOException {
        chunk.addToEncodings(encoding);
        writePage(
                new PageHeader(PageType.DATA_PAGE, 0, 0)
                        .setData_page_header(new DataPageHeader(rows, encoding, Encoding.RLE, Encoding.RLE)),
                page,
                chunk);
    }

    private void writePage(PageHeader header, ByteBuffer page, ColumnMetaData chunk) throws IOException {
        int bytes = zstd.compressByteArray(
                compressed, 0, compressed.length, page.array(), page.arrayOffset(), page.position());
        var crc = new CRC32();
        crc.update(compressed, 0, bytes);
        int before = pages.size();
        Util.writePageHeader(
                header.setUncompressed_page_size(page.position())
                        .setCompressed_page_size(bytes)
                        .setCrc((int) crc.getValue()),
                pages);
        chunk.total_uncompressed_size += pages.size() - before + page.position();
        pages.write(compressed, 0, bytes);
    }

    private static byte[] bytesOf(long value) {
        return words((int) value, (int) (value >> Integer.SIZE));
    }

    private static byte[] words(int... words) {
        byte[] bytes = new byte[words.length * Integer.BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(words);
        return bytes;
    }
}
