package dev.keymine.storage;

/** How the CSV shards of a snapshot are read. */
public record CsvDialect(String delimiter, boolean header, int skipLineCount, String nullValue) {}
