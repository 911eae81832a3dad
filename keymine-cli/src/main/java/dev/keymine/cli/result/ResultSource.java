package dev.keymine.cli.result;

import dev.keymine.report.FormatOptions;
import dev.keymine.report.ItemFilter;
import dev.keymine.report.ResultFormat;
import dev.keymine.server.json.JsonObject;
import java.io.IOException;
import java.io.OutputStream;

/** A result in this process or on a cluster. */
public interface ResultSource {
  void writeFormat(ResultFormat format, FormatOptions options, OutputStream output)
      throws IOException;

  /** Writes the result as a {@link ResultFile}. */
  void writeFile(OutputStream output) throws IOException;

  JsonObject readPage(ItemFilter filter, long offset, int limit);

  JsonObject readSummary(int top);
}
