package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.collect.ImmutableList;
import io.yardmaster.metadata.proto.Grant;
import io.yardmaster.sql.grammar.SqlParser.ChangePrivilegesContext;
import io.yardmaster.sql.grammar.SqlParser.PrivilegeContext;
import io.yardmaster.sql.grammar.SqlParser.PrivilegeScopeContext;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Decodes the privileges and the scope of GRANT and REVOKE. */
record GrantDecoder(StatementContext context) {
  private static final ImmutableList<Privilege> DATA_PRIVILEGES =
      ImmutableList.of(
          Privilege.SELECT_PRIV,
          Privilege.LOAD_PRIV,
          Privilege.ALTER_PRIV,
          Privilege.CREATE_PRIV,
          Privilege.DROP_PRIV);

  List<Grant> decodeGrants(ChangePrivilegesContext statement) {
    TableName scope = decodeScope(statement.privilegeScope());
    List<Privilege> allPrivileges =
        statement.revoke == null ? DATA_PRIVILEGES : listPrivileges(scope);
    List<Grant> grants = new ArrayList<>();
    for (Privilege privilege :
        statement.privilege().stream()
            .flatMap(name -> decodePrivileges(name, allPrivileges).stream())
            .toList()) {
      checkValid(listPrivileges(scope).contains(privilege), "%s exists only on *.*", privilege);
      grants.add(
          Grant.newBuilder()
              .setPrivilege(privilege.name())
              .setDatabase(scope.database())
              .setTable(scope.table())
              .build());
    }
    return grants;
  }

  private TableName decodeScope(PrivilegeScopeContext scope) {
    List<String> parts =
        scope.scopePart().stream()
            .map(
                part ->
                    part.identifier() == null ? Identity.ALL : decodeIdentifier(part.identifier()))
            .toList();
    parts =
        parts.size() == 3 && parts.getFirst().equals(Identity.ALL)
            ? parts.subList(1, 3)
            : TableName.removeCatalog(parts, 2);
    TableName name =
        new TableName(
            parts.size() == 1 ? context.getCurrentDatabase() : parts.getFirst(), parts.getLast());
    checkValid(
        !name.database().equals(Identity.ALL) || name.table().equals(Identity.ALL),
        "Invalid scope %s: a table needs a database",
        getSourceText(scope));
    return name;
  }

  /** Returns every privilege that exists on {@code scope}. */
  private static List<Privilege> listPrivileges(TableName scope) {
    return Arrays.stream(Privilege.values())
        .filter(privilege -> !privilege.isGlobalOnly() || scope.database().equals(Identity.ALL))
        .toList();
  }

  private static List<Privilege> decodePrivileges(
      PrivilegeContext syntax, List<Privilege> allPrivileges) {
    String name = Ascii.toUpperCase(syntax.start.getText());
    return name.equals("ALL")
        ? allPrivileges
        : List.of(
            Enums.getIfPresent(Privilege.class, name.endsWith("_PRIV") ? name : name + "_PRIV")
                .toJavaUtil()
                .orElseThrow(() -> createUnsupportedError("Privilege " + name)));
  }
}
