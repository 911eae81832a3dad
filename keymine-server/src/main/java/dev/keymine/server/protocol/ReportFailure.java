package dev.keymine.server.protocol;

import dev.keymine.common.ErrorCode;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/** Tells the leader that {@code driver} ended without a result. */
public record ReportFailure(DriverId driver, ErrorCode code, String message)
    implements Request<Acknowledgement> {}
