package dev.keymine.rpc.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.codec.ArrayType;
import dev.keymine.rpc.codec.EncodedMessage;
import dev.keymine.rpc.codec.RequestCodec;
import dev.keymine.rpc.codec.Segment;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Round trips and seeded fuzzing of the codec and the frame decoder. */
final class WireFormatTest {
  private static final RequestCodec CODEC = RequestCodec.forType(Sample.class);
  private static final Set<Class<?>> ALLOWED_TYPES = Set.of(Sample.class);

  sealed interface Tree {}

  record Leaf(double value) implements Tree {}

  record Branch(Tree left, Tree right) implements Tree {}

  interface TaggedRequest<T> extends Request<T> {}

  record Scalars(
      boolean flag,
      byte small,
      short medium,
      char letter,
      int count,
      float ratio,
      Long boxed,
      String text,
      ErrorCode code,
      Duration duration,
      Instant instant) {}

  record Sample(
      TestTag tag,
      Scalars scalars,
      long[][] matrix,
      int[] indexes,
      boolean[] flags,
      ByteSlice slice,
      Map<String, List<Tree>> trees,
      Set<Integer> numbers,
      Optional<String> note)
      implements TaggedRequest<List<String>> {}

  record Unsupported(Object value) implements Request<String> {}

  record Matrix(long[][] rows) implements Request<String> {}

  private static final class Collector implements FrameDecoder.Listener {
    final Map<Long, EncodedMessage> messages = new LinkedHashMap<>();

    @Override
    public void handleMessage(long messageId, IncomingMessage message) {
      messages.put(messageId, message.getMessage());
    }

    @Override
    public void handleCancel(long messageId) {
      throw new AssertionError("Unexpected cancel of " + messageId);
    }
  }

  @Test
  void restoresInterleavedMessagesSplitAnywhere() throws ProtocolException {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Sample> expected = Stream.generate(() -> generateSample(random)).limit(3).toList();
      Collector collector = new Collector();
      decodeFrames(encodeFrames(expected, random), random, collector);
      assertThat(collector.messages).hasSize(3);
      for (int i = 0; i < 3; i++) {
        Sample actual =
            (Sample) RequestCodec.decodeRequest(collector.messages.get((long) i), ALLOWED_TYPES);
        assertThat(actual)
            .as("seed=%d", seed)
            .usingRecursiveComparison()
            .ignoringFields("slice")
            .isEqualTo(expected.get(i));
        assertThat(wrapSlice(actual.slice())).isEqualTo(wrapSlice(expected.get(i).slice()));
        assertThat(actual.slice().data())
            .hasSize(actual.slice().length() + ByteSlice.PADDING_BYTES);
      }
    }
  }

  @Test
  void deliversSmallMessageBeforeEarlierLargeOne() throws ProtocolException {
    FrameEncoder encoder = new FrameEncoder();
    RequestCodec codec = RequestCodec.forType(Matrix.class);
    encoder.addMessage(1, codec.encodeRequest(new Matrix(new long[1][1 << 20])));
    encoder.addMessage(2, codec.encodeRequest(new Matrix(new long[1][1])));
    ByteBuffer frames = ByteBuffer.allocate(2 * FrameHeader.MAX_PAYLOAD_BYTES);
    encoder.writeFrames(frames);
    Collector collector = new Collector();
    new FrameDecoder().readFrames(frames.flip(), collector);
    assertThat(collector.messages).containsOnlyKeys(2L);
  }

  @Test
  void detectsEveryFlippedBit() {
    for (int seed = 0; seed < 3000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] frames = encodeFrames(List.of(generateSample(random)), random);
      frames[random.nextInt(seed % 2 == 0 ? 64 : frames.length)] ^= (byte) (1 << random.nextInt(8));
      Collector collector = new Collector();
      assertThatThrownBy(() -> decodeFrames(frames, random, collector))
          .as("seed=%d", seed)
          .isInstanceOf(ProtocolException.class);
      assertThat(collector.messages).isEmpty();
    }
  }

  @Test
  void refusesOtherVersionsAndOversizedFrames() {
    ByteBuffer header = ByteBuffer.allocate(FrameHeader.BYTES);
    new FrameHeader(FrameHeader.Type.FRAGMENT, 1, FrameHeader.MAX_PAYLOAD_BYTES + 1, 0)
        .writeTo(header, 0);
    assertThatThrownBy(() -> FrameHeader.parseHeader(header.array()))
        .hasMessageContaining("payloadBytes=262145");
    new FrameHeader(FrameHeader.Type.HEARTBEAT, 0, 0, 0).writeTo(header, 0);
    CRC32C checksum = new CRC32C();
    checksum.update(header.put(0, (byte) 9).array(), 0, FrameHeader.BYTES - 4);
    header.putInt(FrameHeader.BYTES - 4, (int) checksum.getValue());
    assertThatThrownBy(() -> FrameHeader.parseHeader(header.array()))
        .hasMessageContaining("version=9");
  }

  @Test
  void decodesOrRefusesMutatedBodies() {
    int refusedCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Segment> segments =
          new ArrayList<>(CODEC.encodeRequest(generateSample(random)).segments());
      int length = segments.getFirst().getByteCount();
      byte[] body =
          Arrays.copyOf(
              (byte[]) segments.getFirst().array(),
              seed % 10 == 0 ? random.nextInt(length) : length);
      for (int i = random.nextInt(1, 4); i > 0 && body.length > 0; i--) {
        body[random.nextInt(Math.min(body.length, 1 << random.nextInt(7, 14)))] =
            (byte) random.nextInt();
      }
      segments.set(0, ArrayType.BYTES.wrapArray(body));
      try {
        assertThat(RequestCodec.decodeRequest(new EncodedMessage(segments), ALLOWED_TYPES))
            .isInstanceOf(Sample.class);
      } catch (KeymineException e) {
        assertThat(e.getCode()).as("seed=%d", seed).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(5_000, 19_000);
  }

  @Test
  void refusesUnregisteredUnsupportedOversizedAndTooDeepMessages() {
    EncodedMessage message = CODEC.encodeRequest(generateSample(new SplittableRandom(1)));
    assertThatThrownBy(() -> RequestCodec.decodeRequest(message, Set.of(Matrix.class)))
        .hasMessageContaining("No handler");
    assertThatThrownBy(() -> RequestCodec.forType(Unsupported.class))
        .hasMessageContaining("java.lang.Object cannot be part");
    long[][] rows = new long[1025][];
    Arrays.fill(rows, new long[1 << 17]);
    assertThatThrownBy(() -> RequestCodec.forType(Matrix.class).encodeRequest(new Matrix(rows)))
        .hasMessageContaining("exceeds the limit");
    Tree deep =
        Stream.<Tree>iterate(null, tree -> new Branch(tree, null))
            .skip(100)
            .findFirst()
            .orElseThrow();
    EncodedMessage nested =
        CODEC.encodeRequest(
            new Sample(null, null, null, null, null, null, Map.of("", List.of(deep)), null, null));
    assertThatThrownBy(() -> RequestCodec.decodeRequest(nested, ALLOWED_TYPES))
        .hasMessageContaining("nested deeper");
  }

  @Test
  void findsReplyTypeAndFlowThroughInterfaces() {
    assertThat(CODEC.decodeReply(CODEC.encodeReply(List.of("a", "b"))))
        .isEqualTo(List.of("a", "b"));
    assertThat(CODEC.getFlowId(generateSample(new SplittableRandom(1)))).isEqualTo("job");
  }

  private static ByteBuffer wrapSlice(ByteSlice slice) {
    return ByteBuffer.wrap(slice.data(), slice.offset(), slice.length());
  }

  private static byte[] encodeFrames(List<Sample> samples, SplittableRandom random) {
    FrameEncoder encoder = new FrameEncoder();
    for (int i = 0; i < samples.size(); i++) {
      encoder.addMessage(i, CODEC.encodeRequest(samples.get(i)));
    }
    ByteBuffer frames = ByteBuffer.allocate(1 << 17);
    while (!encoder.isEmpty()) {
      encoder.writeFrames(
          frames.limit(frames.position() + random.nextInt(FrameHeader.BYTES + 1, 2000)));
    }
    return Arrays.copyOf(frames.array(), frames.position());
  }

  private static void decodeFrames(byte[] frames, SplittableRandom random, Collector collector)
      throws ProtocolException {
    FrameDecoder decoder = new FrameDecoder();
    int offset = 0;
    while (offset < frames.length) {
      int length = Math.min(frames.length - offset, random.nextInt(1 << random.nextInt(12)));
      decoder.readFrames(ByteBuffer.wrap(frames, offset, length), collector);
      offset += length;
    }
  }

  private static Sample generateSample(SplittableRandom random) {
    Scalars scalars =
        new Scalars(
            random.nextBoolean(),
            (byte) random.nextInt(),
            (short) random.nextInt(),
            (char) random.nextInt(),
            random.nextInt(),
            random.nextFloat(),
            random.nextBoolean() ? null : random.nextLong(),
            "größe 😀" + random.nextInt(),
            ErrorCode.values()[random.nextInt(10)],
            Duration.ofNanos(random.nextLong()),
            Instant.ofEpochMilli(random.nextInt()));
    byte[] bytes = new byte[4100];
    random.nextBytes(bytes);
    return new Sample(
        new TestTag("job", false),
        scalars,
        new long[][] {
          random.longs(random.nextInt(600)).toArray(), null, {}, random.longs(3).toArray()
        },
        random.ints(random.nextInt(1000)).toArray(),
        new boolean[] {true, random.nextBoolean()},
        new ByteSlice(bytes, random.nextInt(50), random.nextInt(4000)),
        Map.of(
            "trees",
            Arrays.asList(new Leaf(random.nextDouble()), null, new Branch(new Leaf(1), null))),
        Set.of(random.nextInt()),
        Optional.ofNullable(random.nextBoolean() ? "note" : null));
  }
}
