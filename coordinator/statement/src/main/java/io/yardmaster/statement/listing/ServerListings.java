package io.yardmaster.statement.listing;

import static io.yardmaster.sql.Syntax.decodeKeyword;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.Grant;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.sql.grammar.SqlParser.ServerListingContext;
import io.yardmaster.sql.grammar.SqlParser.ShowConstantsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowGrantsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowProcessListContext;
import io.yardmaster.sql.grammar.SqlParser.ShowRolesContext;
import io.yardmaster.sql.grammar.SqlParser.ShowVariablesContext;
import io.yardmaster.statement.proto.ListSessionsReply;
import io.yardmaster.statement.proto.ListSessionsRequest;
import io.yardmaster.statement.proto.SessionStatus;
import io.yardmaster.statement.security.AccountDirectory;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.security.SecuritySettings;
import io.yardmaster.statement.session.Collation;
import io.yardmaster.statement.session.SessionRegistry;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.SystemVariables;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.PeerReplies;
import io.yardmaster.statement.support.TableName;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SHOW statements about sessions, accounts and the server's fixed properties. */
public final class ServerListings {
  private final StatementContext context;
  private final SessionRegistry sessions;

  public ServerListings(StatementContext context, SessionRegistry sessions) {
    this.context = context;
    this.sessions = sessions;
  }

  public VirtualTable createListing(ServerListingContext syntax, boolean full) {
    return switch (syntax) {
      case ShowVariablesContext show ->
          listValues(
              (show.variableScope() != null && show.variableScope().global != null
                      ? context.getGlobalVariables()
                      : context.getVariables())
                  .listSystemValues());
      case ShowProcessListContext _ -> listProcesses(full);
      case ShowGrantsContext show -> listGrants(show);
      case ShowRolesContext _ -> listRoles();
      default -> listConstants((ShowConstantsContext) syntax);
    };
  }

  static VirtualTable listEngines() {
    return Listing.ofConstants(
        "Engine Support Comment Transactions XA Savepoints",
        List.of("OLAP", "DEFAULT", "Replicated tablets on storage nodes", "NO", "NO", "NO"));
  }

  static VirtualTable listCollations(String columnNames) {
    Iterator<String> names = Splitter.on(' ').split(columnNames).iterator();
    return new Listing<Collation>()
        .addText(names.next(), Collation::getSqlName)
        .addText(names.next(), Collation::getCharacterSetName)
        .addInteger(names.next(), Collation::getId)
        .addText(names.next(), collation -> collation.isDefault() ? "Yes" : "")
        .addText(names.next(), _ -> "Yes")
        .addInteger(names.next(), _ -> 1)
        .build(() -> Stream.of(Collation.values()));
  }

  static VirtualTable listCharacterSets(
      String nameColumn, String descriptionColumn, String collationColumn, String lengthColumn) {
    return new Listing<String>()
        .addText(nameColumn, name -> name)
        .addText(descriptionColumn, _ -> "UTF-8 Unicode")
        .addText(collationColumn, _ -> SystemVariables.COLLATION)
        .addInteger(lengthColumn, _ -> 4)
        .build(() -> Stream.of(SystemVariables.CHARACTER_SET));
  }

  private VirtualTable listConstants(ShowConstantsContext show) {
    return switch (decodeKeyword(requireNonNullElse(show.routine, show.subject))) {
      case "status" ->
          listValues(
              ImmutableMap.of(
                  "Threads_connected",
                  sessions.listSessions().size(),
                  "Uptime",
                  Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime()).toSeconds()));
      case "engines" -> listEngines();
      case "charset", "set" ->
          listCharacterSets("Charset", "Description", "Default collation", "Maxlen");
      case "collation" -> listCollations("Collation Charset Id Default Compiled Sortlen");
      case "privileges" ->
          new Listing<Privilege>()
              .addText("Privilege", Privilege::name)
              .addText(
                  "Context",
                  privilege -> privilege.isGlobalOnly() ? "Server Admin" : "Databases,Tables")
              .addText("Comment", _ -> "")
              .build(() -> Stream.of(Privilege.values()));
      case "catalogs" ->
          Listing.ofConstants(
              "CatalogId CatalogName Type IsCurrent",
              List.of("0", TableName.CATALOG, "internal", "Yes"));
      case "warnings" -> listWarnings(context.keepPreviousWarnings());
      case "errors" -> Listing.ofConstants("Level Code Message");
      case "plugins" -> Listing.ofConstants("Name Status Type Library License");
      case "triggers" -> Listing.ofConstants("Trigger Event Table Statement Timing");
      default -> Listing.ofConstants("Db Name Type Definer Comment"); // Routines and events.
    };
  }

  private static VirtualTable listWarnings(List<String> messages) {
    return new Listing<String>()
        .addText("Level", _ -> "Warning")
        .addInteger("Code", _ -> 1235) // ER_NOT_SUPPORTED_YET
        .addText("Message", message -> message)
        .build(messages::stream);
  }

  private static VirtualTable listValues(Map<String, ?> values) {
    return new Listing<String>()
        .addText("Variable_name", name -> name)
        .addText("Value", values::get)
        .build(values.keySet()::stream);
  }

  private VirtualTable listProcesses(boolean full) {
    ListSessionsRequest.Builder request = ListSessionsRequest.newBuilder().setFull(full);
    if (!context.getIdentity().hasGlobalPrivilege(context.getImage(), Privilege.ADMIN_PRIV)) {
      request.setUser(context.getIdentity().user()).setAccountId(context.getIdentity().accountId());
    }
    List<ListSessionsReply> replies =
        PeerReplies.awaitReplies(context, () -> sessions.fetchSessions(request.build()));
    return new Listing<SessionStatus>()
        .addInteger("Id", SessionStatus::getConnectionId)
        .addText("User", SessionStatus::getUser)
        .addText("Host", SessionStatus::getHost)
        .addText("Db", row -> row.hasDatabase() ? row.getDatabase() : null)
        .addText("Command", row -> row.hasStatement() ? "Query" : "Sleep")
        .addInteger("Time", SessionStatus::getSecondsInState)
        .addText("State", row -> row.hasStatement() ? "executing" : "")
        .addText("Info", row -> row.hasStatement() ? row.getStatement() : null)
        .addText("Coordinator", SessionStatus::getCoordinator)
        .build(() -> replies.stream().flatMap(reply -> reply.getSessionsList().stream()));
  }

  private VirtualTable listGrants(ShowGrantsContext show) {
    String userName =
        show.account() == null
            ? context.getIdentity().user()
            : Clauses.decodeNameOrString(show.account().user);
    if (show.all != null || !userName.equals(context.getIdentity().user())) {
      context.checkGlobalPrivilege(Privilege.GRANT_PRIV);
    }
    AccountDirectory accounts = AccountDirectory.of(context.getImage());
    Collection<Account> users =
        show.all == null ? List.of(accounts.getUser(userName)) : accounts.listUsers();
    Listing<Account> listing =
        new Listing<Account>()
            .addText(
                "UserIdentity", user -> new Identity(user.getName(), user.getHost(), user.getId()))
            .addText("Password", user -> hasPassword(user) ? "Yes" : "No")
            .addText("Roles", user -> String.join(",", user.getRoleNamesList()));
    return addGrantColumns(listing, user -> accounts.getEffectiveGrants(user.getName()))
        .build(users::stream);
  }

  private boolean hasPassword(Account user) {
    return user.getCredentialsCount() > 0
        || (user.getName().equals(AccountDirectory.ROOT_USER)
            && !context.getCluster().settings().get(SecuritySettings.ROOT_PASSWORD_FILE).isEmpty());
  }

  private VirtualTable listRoles() {
    context.checkGlobalPrivilege(Privilege.GRANT_PRIV);
    AccountDirectory accounts = AccountDirectory.of(context.getImage());
    Listing<Account> listing =
        new Listing<Account>()
            .addText("Name", Account::getName)
            .addText(
                "Users",
                role ->
                    accounts.listUsers().stream()
                        .filter(user -> user.getRoleNamesList().contains(role.getName()))
                        .map(Account::getName)
                        .collect(joining(",")));
    return addGrantColumns(listing, Account::getGrantsList).build(accounts.listRoles()::stream);
  }

  private static Listing<Account> addGrantColumns(
      Listing<Account> listing, Function<Account, List<Grant>> grants) {
    return listing
        .addText(
            "GlobalPrivs",
            account -> formatGrants(grants.apply(account), grant -> grant.getDatabase().isEmpty()))
        .addText(
            "DatabasePrivs",
            account ->
                formatGrants(
                    grants.apply(account),
                    grant -> !grant.getDatabase().isEmpty() && grant.getTable().isEmpty()))
        .addText(
            "TablePrivs",
            account -> formatGrants(grants.apply(account), grant -> !grant.getTable().isEmpty()));
  }

  private static @Nullable String formatGrants(List<Grant> grants, Predicate<Grant> filter) {
    Map<String, String> privilegesByScope =
        grants.stream()
            .filter(filter)
            .distinct()
            .collect(
                Collectors.groupingBy(
                    grant -> Identity.formatScope(grant.getDatabase(), grant.getTable()),
                    TreeMap::new,
                    Collectors.mapping(Grant::getPrivilege, joining(","))));
    return Strings.emptyToNull(Joiner.on("; ").withKeyValueSeparator(": ").join(privilegesByScope));
  }
}
