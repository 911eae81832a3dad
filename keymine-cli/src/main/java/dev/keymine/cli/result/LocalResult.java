package dev.keymine.cli.result;

import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.ReportJson;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.ResultPage;
import dev.keymine.report.rank.Summary;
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
