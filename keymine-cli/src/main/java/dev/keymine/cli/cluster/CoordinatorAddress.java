package dev.keymine.cli.cluster;

import dev.keymine.cli.option.OptionChecks;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One entry of {@code --coordinators}: {@code [ID=]HOST[:PORT[:API_PORT]]}. */
record CoordinatorAddress(String id, String host, int nodePort, int apiPort) {
  static final String ID_PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}";
  static final String SYNTAX = "[ID=]HOST[:PORT[:API_PORT]]";
  static final String DESCRIPTION =
      "All coordinators, separated by commas. Defaults: ID coordinator-0, coordinator-1, ... in this"
          + " order; PORT 7400; API_PORT PORT+1.";

  private static final int DEFAULT_PORT = 7400;
  private static final int MAX_PORT = 65_535;
  private static final Pattern ENTRY =
      Pattern.compile(
          "(?:("
              + ID_PATTERN
              + ")=)?([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(?::([1-9]\\d{0,4})(?::([1-9]\\d{0,4}))?)?");

  CoordinatorAddress {
    OptionChecks.require(
        nodePort <= MAX_PORT && apiPort <= MAX_PORT && nodePort != apiPort,
        "The ports of " + id + " must differ and be at most " + MAX_PORT);
  }

  static List<CoordinatorAddress> parseList(String text) {
    List<CoordinatorAddress> addresses = new ArrayList<>();
    for (String entry : text.split(",", -1)) {
      Matcher fields = ENTRY.matcher(entry.strip());
      OptionChecks.require(fields.matches(), "Coordinator '" + entry + "' is not " + SYNTAX);
      int nodePort = fields.group(3) == null ? DEFAULT_PORT : Integer.parseInt(fields.group(3));
      addresses.add(
          new CoordinatorAddress(
              Objects.requireNonNullElse(fields.group(1), "coordinator-" + addresses.size()),
              fields.group(2),
              nodePort,
              fields.group(4) == null ? nodePort + 1 : Integer.parseInt(fields.group(4))));
    }
    OptionChecks.require(
        addresses.stream().map(CoordinatorAddress::id).distinct().count() == addresses.size(),
        "The ids in --coordinators must be distinct: " + text);
    return addresses;
  }

  static String formatList(List<CoordinatorAddress> addresses) {
    return addresses.stream()
        .map(address ->
            address.id + "=" + address.host + ":" + address.nodePort + ":" + address.apiPort)
        .collect(Collectors.joining(","));
  }

  /** Decided from the text, so that all nodes and clients agree whatever their resolvers say. */
  boolean isLoopback() {
    return host.matches("localhost|127(\\.\\d+){3}|\\[::1]");
  }

  String getHostWithoutBrackets() {
    return host.replace("[", "").replace("]", "");
  }

  InetSocketAddress getNodeAddress() {
    return InetSocketAddress.createUnresolved(getHostWithoutBrackets(), nodePort);
  }

  String getApiUrl(boolean httpsOnLoopback) {
    return (isLoopback() && !httpsOnLoopback ? "http://" : "https://") + host + ":" + apiPort;
  }
}
