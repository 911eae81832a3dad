/** Lists the files of an Apache Iceberg table, through its core library. Runs on workers. */
package dev.keymine.storage.iceberg;
