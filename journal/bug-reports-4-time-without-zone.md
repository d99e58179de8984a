# reports-4: DuckDB read `time` without a zone

Found by a model that tried public reports of other systems.

**How it showed.** In New York's zone, DuckDB found no rows between two instants for which `requests` printed five.

**Cause.** The column had only Parquet's old annotation, which DuckDB and Polars take for a local time.

**Fix.** It also has the logical type, adjusted to UTC. Sealed parts never change, so the manual's query sets the zone for those of 0.5.0.

**Cost.** None.

**Test.** `ParquetTest.timesAreInstantsInAnyZone`.
