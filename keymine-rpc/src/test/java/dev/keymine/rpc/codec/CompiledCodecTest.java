package dev.keymine.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Round trips of short arrays in a new JVM that waits for each compilation, so that the optimizing
 * compiler sees the same profile on every run.
 */
@Timeout(120)
class CompiledCodecTest {
  private static final int MESSAGE_COUNT = 2500;

  public record ShortArrays(List<byte[]> bytes, List<long[]> longs)
      implements Request<Acknowledgement> {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsShortArraysOnceTheCodecIsCompiled(int seed) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                "-XX:+UseParallelGC",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                Integer.toString(seed))
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .endsWith("changedArrayCount=0");
    assertThat(process.waitFor()).isZero();
  }

  public static void main(String[] arguments) {
    SplittableRandom random = new SplittableRandom(Integer.parseInt(arguments[0]));
    int changedCount = 0;
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      // The first messages make the compiler expect two words.
      List<byte[]> bytes =
          random.ints(42, 17, index < 500 ? 18 : 63).mapToObj(byte[]::new).toList();
      bytes.forEach(random::nextBytes);
      ShortArrays request =
          new ShortArrays(
              bytes,
              index % 20 == 0 ? List.of(random.longs(random.nextInt(4)).toArray()) : List.of());
      EncodedMessage message = RequestCodec.forType(ShortArrays.class).encodeRequest(request);
      ShortArrays decoded =
          (ShortArrays) RequestCodec.decodeRequest(message, Set.of(ShortArrays.class));
      for (int i = 0; i < bytes.size(); i++) {
        changedCount += Arrays.equals(bytes.get(i), decoded.bytes.get(i)) ? 0 : 1;
      }
    }
    System.out.print("changedArrayCount=" + changedCount);
  }
}
