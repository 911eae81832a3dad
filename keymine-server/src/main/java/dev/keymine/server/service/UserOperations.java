package dev.keymine.server.service;

import dev.keymine.api.cluster.UnconfirmedAccess;
import dev.keymine.api.cluster.User;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.auth.PathGrants;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.auth.UserIds;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.SeriesTable;
import dev.keymine.server.state.TermLog;
import dev.keymine.server.state.UserRecord;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The leader's operations on users, for admins. Each reads the state as of the last read barrier.
 */
public final class UserOperations {
  private static final System.Logger LOGGER = System.getLogger(UserOperations.class.getName());

  private final ClusterState state;
  private final TermLog log;
  private final User caller;
  private final Predicate<String> isAdminToken;

  UserOperations(ClusterState state, TermLog log, User caller, Predicate<String> isAdminToken) {
    this.state = state;
    this.log = log;
    this.caller = caller;
    this.isAdminToken = isAdminToken;
  }

  /** Returns the users in name order, with the built-in admin. */
  public List<User> listUsers() {
    return Stream.concat(Stream.of(User.ADMIN), state.listUsers().stream())
        .sorted(Comparator.comparing(User::name))
        .toList();
  }

  /** Adds {@code user} with a new id, unless it exists with this token. Only a hash is stored. */
  public void addUser(User user, String token) {
    Identifiers.checkName("user", user.name());
    PathGrants.checkGrants(user.paths());
    User added = user.withIdentity(UserIds.generateId(user.name()), isNameUsed(user.name()));
    log.submitOnce(new Command.AddUser(new UserRecord(added, hashNewToken(token))));
    LOGGER.log(Level.INFO, "%s added by %s".formatted(user, caller.name()));
  }

  /** Ends the old token with its sessions and download links. The user keeps everything else. */
  public void rotateToken(String name, String token) {
    changeUser(name, "got a new token", new Command.ReplaceToken(name, hashNewToken(token)));
  }

  /** Replaces the permissions of the user with the name of {@code permissions}. */
  public void setPermissions(User permissions) {
    PathGrants.checkGrants(permissions.paths());
    changeUser(
        permissions.name(),
        "got the permissions of " + permissions,
        new Command.SetPermissions(permissions));
  }

  /** Ends the user and its grants for good. Its jobs and snapshots stay. */
  public void revokeUser(String name) {
    changeUser(name, "was revoked", new Command.RevokeUser(name));
  }

  /**
   * Returns what a restore has disabled: the users in name order, and then {@code *} if it has
   * grants.
   */
  public List<UnconfirmedAccess> listUnconfirmed() {
    Map<String, List<SnapshotBinding>> grants = listGrants();
    List<User> users =
        new ArrayList<>(state.listUsers().stream().filter(User::unconfirmed).toList());
    if (grants.containsKey(UserIds.EVERY_USER_UNCONFIRMED)) {
      users.add(
          new User(UserIds.EVERY_USER, false, false, List.of())
              .withIdentity(UserIds.EVERY_USER_UNCONFIRMED, false)
              .withUnconfirmed(true));
    }
    return users.stream()
        .map(user ->
            new UnconfirmedAccess(
                user,
                grants.getOrDefault(user.id(), List.of()).stream()
                    .map(SnapshotBinding::name)
                    .distinct()
                    .sorted()
                    .toList()))
        .toList();
  }

  /**
   * Enables the token and the grants of a restored user, or with {@code *} the grants to every
   * user. It can be repeated.
   *
   * @param excludedNames the snapshots that lose this reader instead. One that it cannot read is
   *     ignored, but a misspelled one would leave a grant, and is refused.
   */
  public void confirmAccess(String name, List<String> excludedNames) {
    User user = state.readUsers(users -> users.findByName(name));
    if (user == null && !name.equals(UserIds.EVERY_USER)) {
      throw new KeymineException(ErrorCode.NOT_FOUND, "User '" + name + "' does not exist");
    }
    String readerId = user == null ? UserIds.EVERY_USER_UNCONFIRMED : user.id();
    Set<SnapshotBinding> snapshots = listAccesses().keySet();
    for (String excludedName : excludedNames) {
      if (snapshots.stream().noneMatch(snapshot -> snapshot.name().equals(excludedName))) {
        throw new KeymineException(
            ErrorCode.NOT_FOUND, "Snapshot '" + excludedName + "' does not exist");
      }
    }
    List<String> excludedIds =
        snapshots.stream()
            .filter(snapshot -> excludedNames.contains(snapshot.name()))
            .map(SnapshotBinding::id)
            .toList();
    changeUser(
        name,
        "was confirmed without the snapshots " + excludedNames,
        new Command.ConfirmAccess(readerId, excludedIds));
  }

  /** Returns the snapshots of each reader id. */
  private Map<String, List<SnapshotBinding>> listGrants() {
    Map<String, List<SnapshotBinding>> grants = new HashMap<>();
    listAccesses()
        .forEach((snapshot, access) ->
            access
                .readers()
                .forEach(id -> grants.computeIfAbsent(id, _ -> new ArrayList<>()).add(snapshot)));
    return grants;
  }

  /** Includes the deleted snapshots that jobs have read. */
  private Map<SnapshotBinding, SnapshotAccess> listAccesses() {
    Map<SnapshotBinding, SnapshotAccess> accesses = new HashMap<>();
    for (SnapshotView view : state.listSnapshots()) {
      accesses.put(
          new SnapshotBinding(view.snapshot().name(), view.snapshot().id()),
          SnapshotAccess.of(view));
    }
    for (JobRecord job : state.readJobs(JobTable::listJobs)) {
      job.submission()
          .listSnapshots()
          .forEach(snapshot ->
              accesses.putIfAbsent(snapshot, state.getAccess(job.submission(), snapshot)));
    }
    return accesses;
  }

  /**
   * Releases before 0.5.0 recorded no revoked names, but their owners, readers and audit entries
   * remain. A misspelled reader cannot be told from a revoked one.
   */
  private boolean isNameUsed(String name) {
    return state.readUsers(
            users -> users.findByName(name) != null || users.listRevokedNames().contains(name))
        || Stream.concat(
                listAccesses().values().stream(), state.listDeletedSnapshots().values().stream())
            .anyMatch(access -> access.owner().equals(name) || access.readers().contains(name))
        || state.listRowAccesses().stream().anyMatch(access -> access.userName().equals(name))
        || state.readSeries(SeriesTable::listSeries).stream()
            .anyMatch(series -> series.owner().equals(name))
        || state.readJobs(JobTable::listJobs).stream()
            .anyMatch(job -> job.submission().owner().equals(name));
  }

  private String hashNewToken(String token) {
    Identifiers.checkToken(token);
    if (isAdminToken.test(token)) {
      throw new KeymineException(ErrorCode.CONFLICT, "Another user has this token");
    }
    return Identifiers.hashToken(token);
  }

  private void changeUser(String name, String description, Command command) {
    if (name.equals(User.ADMIN.name())) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The user 'admin' is built in. To end its token, replace it in the credentials of every coordinator");
    }
    log.submitOnce(command);
    LOGGER.log(Level.INFO, "user=%s %s, by %s".formatted(name, description, caller.name()));
  }
}
