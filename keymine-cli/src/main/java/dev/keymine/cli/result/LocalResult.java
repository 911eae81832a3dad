package dev.keymine.cli.result;

import dev.keymine.report.FormatOptions;
import dev.keymine.report.ItemFilter;
import dev.keymine.report.ResultFormat;
import dev.keymine.report.ResultPage;
import dev.keymine.report.ResultReader;
import dev.keymine.report.Summary;
import dev.keymine.server.json.JsonObject;
import dev.keymine.server.json.ReportJson;
import java.io.IOException;
import java.io.OutputStream;

/**
 * A result in this process.
 *
 * @param fileWriter writes the same result as a {@link ResultFile}
 */
public record LocalResult(ResultReader reader, OutputFile.ContentWriter fileWriter)
    implements ResultSource {
  @Override
  public void writeFormat(ResultFormat format, FormatOptions options, OutputStream output)
      throws IOException {
    format.write(reader, options, output);
  }

  @Override
  public void writeFile(OutputStream output) throws IOException {
    fileWriter.writeContent(output);
  }

  @Override
  public JsonObject readPage(ItemFilter filter, long offset, int limit) {
    return ReportJson.encodeRecord(ResultPage.read(reader, filter, offset, limit));
  }

  @Override
  public JsonObject readSummary(int top) {
    return ReportJson.encodeRecord(Summary.create(reader, top));
  }
}
