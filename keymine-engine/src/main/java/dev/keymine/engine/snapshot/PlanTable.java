package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSource;
import java.util.List;

/** Lists the files of the Delta, Iceberg or S3 table that {@code patterns} name. */
public record PlanTable(List<String> patterns, TableOptions options)
    implements Request<TableSource.Plan> {}
