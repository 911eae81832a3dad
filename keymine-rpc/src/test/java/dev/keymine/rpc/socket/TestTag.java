package dev.keymine.rpc.socket;

import dev.keymine.rpc.FlowTag;

record TestTag(String flowId, boolean guaranteed) implements FlowTag {
  @Override
  public String getFlowId() {
    return flowId;
  }

  @Override
  public boolean isGuaranteed() {
    return guaranteed;
  }
}
