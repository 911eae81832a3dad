package dev.keymine.client.json;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseUrl;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JSON form of how a snapshot was read from a database, and the file that lists its shards. */
public final class DatabaseJson {
  private DatabaseJson() {}

  public static @Nullable JsonObject encodeSource(@Nullable DatabaseSource source) {
    return source == null
        ? null
        : new JsonObject()
            .set("consistency", source.consistency())
            .set("primary_key", source.primaryKey())
            .set(
                "shards",
                source.positions().stream()
                    .map(position ->
                        new JsonObject()
                            .set("shard", position.shard())
                            .set("log_position", position.logPosition()))
                    .toList());
  }

  /**
   * Returns the URLs of a YAML list of shards. No message quotes the text, which may have a
   * password.
   */
  public static List<String> parseShards(String text) {
    JsonObject file;
    try {
      file = ContractJson.parseYaml(text);
    } catch (KeymineException _) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "expected YAML with a list 'shards', whose entries have url, and optionally table and worker");
    }
    return file.allowOnly("shards").getObjects("shards").stream()
        .map(shard ->
            DatabaseUrl.parse(shard.allowOnly("url", "table", "worker").getString("url"))
                .withDefaults(shard.findString("table"), shard.findString("worker"))
                .formatUrl())
        .toList();
  }

  /** Returns one sentence on the result of {@link #encodeSource}, with the first positions. */
  public static String describeSource(JsonObject source, int maxShardCount) {
    List<JsonObject> shards = source.getObjects("shards");
    return (source.getEnum("consistency", DatabaseSource.Consistency.GLOBAL)
                == DatabaseSource.Consistency.GLOBAL
            ? "Read at one point in time: "
            : "Read with one snapshot for each shard, so a row that moved between shards may be missing or repeated: ")
        + shards.stream()
            .limit(maxShardCount)
            .map(shard ->
                shard.getString("shard")
                    + (shard.hasValue("log_position")
                        ? " at " + shard.getString("log_position")
                        : ""))
            .collect(Collectors.joining(", "))
        + (shards.size() > maxShardCount
            ? " and " + (shards.size() - maxShardCount) + " more"
            : "");
  }
}
