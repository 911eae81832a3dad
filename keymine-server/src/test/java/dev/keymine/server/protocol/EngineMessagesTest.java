package dev.keymine.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.GetTemplateBases;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RelayRequest;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.TemplateIndexes;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.TemplateReply;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.codec.RequestCodec;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EngineMessagesTest {
  @Test
  void restoresARelayedRequestAndItsReply() {
    JobTag tag = new JobTag("run", 0, "user", JobOptions.Priority.NORMAL);
    PackedLongs indexes = new PackedLongs(2, new byte[] {1, 2, 3});
    RelayRequest request =
        new RelayRequest(
            tag,
            "worker-1",
            new GetTemplateBases(
                tag, List.of(new TemplateIndexes(new ColumnVersion(3, "run"), indexes))),
            false);
    TemplateReply reply = new TemplateReply(List.of(indexes));
    RequestCodec codec = RequestCodec.forType(RelayRequest.class);

    assertThat(RequestCodec.decodeRequest(codec.encodeRequest(request), Set.of(RelayRequest.class)))
        .usingRecursiveComparison()
        .isEqualTo(request);
    assertThat(codec.decodeReply(codec.encodeReply(reply)))
        .usingRecursiveComparison()
        .isEqualTo(reply);
  }
}
