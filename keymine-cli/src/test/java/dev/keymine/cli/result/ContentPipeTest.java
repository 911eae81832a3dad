package dev.keymine.cli.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ContentPipeTest {
  @Test
  void transfersMoreChunksThanItBuffers() throws IOException {
    byte[] expected = new byte[100_000];
    new SplittableRandom(1).nextBytes(expected);
    OutputFile.ContentWriter writer =
        output -> {
          for (int offset = 0; offset < expected.length; offset += 100) {
            output.write(expected, offset, 0);
            output.write(expected[offset]);
            output.write(expected, offset + 1, 99);
          }
        };
    assertThat(ContentPipe.transferContent(writer, InputStream::readAllBytes)).isEqualTo(expected);
  }

  @Test
  void showsNoEndAfterAFailureOfTheWriter() {
    AtomicBoolean hasSeenEnd = new AtomicBoolean();
    OutputFile.ContentWriter writer =
        output -> {
          output.write(1);
          throw new IOException("The writer has failed");
        };
    assertThatThrownBy(() ->
            ContentPipe.transferContent(
                writer, input -> hasSeenEnd.getAndSet(input.readAllBytes().length >= 0)))
        .hasMessage("The writer has failed");
    assertThat(hasSeenEnd).isFalse();
  }

  @Test
  void stopsTheWriterAfterAFailureOfTheReader() {
    OutputFile.ContentWriter writer =
        output -> {
          while (true) {
            output.write(1);
          }
        };
    assertThatThrownBy(() ->
            ContentPipe.transferContent(
                writer,
                _ -> {
                  throw new IOException("The reader has failed");
                }))
        .hasMessage("The reader has failed");
  }
}
