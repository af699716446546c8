package io.yardmaster.statement.listing;

import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser.IncidentListingContext;
import io.yardmaster.statement.diagnostics.Incidents;
import io.yardmaster.statement.proto.Incident;
import io.yardmaster.statement.proto.ListIncidentsRequest;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;
import java.util.List;

/**
 * SHOW STREAM LOAD and SHOW QUERY PROFILE. They quote rows and statements, so only administrators
 * see other users'.
 */
public record IncidentListings(StatementContext context, Incidents incidents) {
  private static final int MAX_ROW_COUNT = 50_000;

  public VirtualTable createListing(IncidentListingContext syntax) {
    ListIncidentsRequest.Builder request =
        ListIncidentsRequest.newBuilder()
            .setKind(
                syntax.profile == null ? Incident.Kind.FAILED_LOAD : Incident.Kind.QUERY_PROFILE)
            .setMaxCount(MAX_ROW_COUNT);
    if (!context.getIdentity().hasGlobalPrivilege(context.getImage(), Privilege.ADMIN_PRIV)) {
      request.setUser(context.getIdentity().user()).setAccountId(context.getIdentity().accountId());
    }
    if (syntax.databaseClause() != null) {
      request.setDatabase(TableName.decodeDatabaseName(syntax.databaseClause().qualifiedName()));
    } else if (syntax.profile == null) {
      context.findCurrentDatabase().ifPresent(request::setDatabase);
    }
    String profileId = syntax.path == null ? "" : Syntax.decodeString(syntax.path).replace("/", "");
    if (!profileId.isEmpty()) {
      request.setId(profileId);
    } else {
      context
          .getParseTreeMemory()
          .reserveBytes(ResourceGroup.RETAINED_PARSE_TREES, incidents.estimateListBytes());
    }
    List<Incident> rows =
        context.awaitResult(incidents.listIncidents(request.build())).getIncidentsList();
    return (syntax.profile == null ? describeLoads() : describeProfiles())
        .addText("Db", Incident::getDatabase)
        .addText("User", Incident::getUser)
        .addText("ClientIp", Incident::getClientHost)
        .addText("Coordinator", Incident::getCoordinator)
        .addText(
            "StartTime",
            row -> Formats.formatTime(row.getEndTimeMillis() - row.getDurationMillis(), context))
        .addText("FinishTime", row -> Formats.formatTime(row.getEndTimeMillis(), context))
        .addText("ErrorCode", Incident::getErrorCode)
        .addText("Message", Incident::getErrorMessage)
        .build(rows::stream);
  }

  private static Listing<Incident> describeLoads() {
    return new Listing<Incident>()
        .addText("Label", Incident::getId)
        .addText("Table", Incident::getTable)
        .addText(
            "Status",
            load ->
                load.getErrorCode().equals(ErrorCode.OUTCOME_UNKNOWN.name()) ? "UNKNOWN" : "FAIL")
        .addInteger("TotalRows", Incident::getRowCount)
        .addInteger("FilteredRows", Incident::getFilteredRowCount)
        .addText("RejectedRows", Incident::getDetails);
  }

  private static Listing<Incident> describeProfiles() {
    return new Listing<Incident>()
        .addText("ProfileId", Incident::getId)
        .addText("Statement", Incident::getStatement)
        .addInteger("TotalTimeMs", Incident::getDurationMillis)
        .addInteger("QueueTimeMs", Incident::getQueueMillis)
        .addInteger("SendTimeMs", Incident::getSendMillis)
        .addInteger("RowCount", Incident::getRowCount)
        .addText("Profile", Incident::getDetails);
  }
}
