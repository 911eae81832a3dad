package dev.keymine.rpc;

/**
 * A component of a {@link Request} that assigns it to a flow. The flows on one connection share its
 * bandwidth, and each has its own send window. An implementation must be a record.
 */
public interface FlowTag {
  String getFlowId();

  /** Returns whether the flow opens a connection instead of sharing a lightly used one. */
  boolean isGuaranteed();
}
