package dev.keymine.cli.result;

import dev.keymine.client.json.JsonObject;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ItemFilter;
import java.io.IOException;
import java.io.OutputStream;

/** A result in this process or on a cluster. */
public interface ResultSource {
  void writeFormat(ResultFormat format, FormatOptions options, OutputStream output)
      throws IOException;

  default void writeNamedFormat(String name, FormatOptions options, OutputStream output)
      throws IOException {
    writeFormat(ResultFormat.parse(name), options, output);
  }

  /** Writes the result as a {@link ResultFile}. */
  void writeFile(OutputStream output) throws IOException;

  JsonObject readPage(ItemFilter filter, long offset, int limit);

  JsonObject readSummary(int top);
}
