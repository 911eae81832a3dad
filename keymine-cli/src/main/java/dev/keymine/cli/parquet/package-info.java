/** Writes Parquet files, for generated tables and listings of violations. */
package dev.keymine.cli.parquet;
