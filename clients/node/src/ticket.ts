// Takes a ticket just before an explicit COMMIT, in a savepoint, where a failure cannot undo the write.
//
// A ticket writes to the log, which makes its commit wait for replicas. So only a transaction that has changed a logged table takes one.

import { performance } from "node:perf_hooks";
import type { Outcome, Sideline } from "./sideline.js";

const HAS_ID = "pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL";
const NO_TEMP_TABLES = "pg_catalog.pg_my_temp_schema() = 0";
const CHANGES = ["inserted", "updated", "deleted"].map((how) => `pg_catalog.pg_stat_get_xact_tuples_${how}(oid)`).join(" + ");
/** Stands before the ticket if all tables are logged. */
const ALL_LOGGED = "+";
/** Looks at each of the application's tables. The counts may include the connection's last few transactions, so a change of any other table rules a ticket out. */
const SURVEY = `SAVEPOINT freshet_commit;
  SELECT pg_catalog.concat(CASE WHEN all_logged AND ${NO_TEMP_TABLES} THEN '${ALL_LOGGED}' END, CASE WHEN changed_logged AND ${HAS_ID} THEN freshet.try_ticket() END)
  FROM (SELECT pg_catalog.bool_and(relpersistence <> 'u') AS all_logged, pg_catalog.bool_and(relpersistence = 'p') FILTER (WHERE ${CHANGES} > 0) AS changed_logged
    FROM pg_catalog.pg_class WHERE oid >= 16384 AND relkind = 'r' AND relnamespace <> 'freshet'::pg_catalog.regnamespace) tables`;
/** For a transaction that has changed rows, where all tables are logged. */
const QUICK = `SAVEPOINT freshet_commit; SELECT CASE WHEN ${HAS_ID} AND ${NO_TEMP_TABLES} THEN freshet.try_ticket() END`;
/** How long a survey's word holds. */
const SURVEY_MS = 2000;
const RETREAT = "ROLLBACK TO freshet_commit";
const IN_FAILED_TRANSACTION = "25P02";
/** A connection that has had so many commits in a row with no ticket asks only at every so many, which saves the others a round trip. */
const PATIENCE = 16;

export class Ticketer {
  private commitsWithNoTicket = 0;
  private allLoggedUntil = 0;

  constructor(private readonly sideline: Sideline) {}

  /** Counts a commit, and says whether to ask for its ticket. */
  isWorthAsking(): boolean {
    const misses = this.commitsWithNoTicket++;
    return misses < PATIENCE || misses % PATIENCE === 0;
  }

  /** Calls back with a ticket, or with none. An error says that the attempt may have spoiled the transaction, as when the connection is lost. */
  take(changedRows: boolean, done: (outcome: Outcome) => void): void {
    const now = performance.now();
    const end = (outcome: Outcome) => {
      done(outcome);
      this.sideline.free();
    };
    this.sideline.ask(changedRows && now < this.allLoggedUntil ? QUICK : SURVEY, (outcome) => {
      if (!(outcome instanceof Error)) end(this.ticketIn(outcome ?? "", now));
      else if ("code" in outcome && outcome.code === IN_FAILED_TRANSACTION) end(undefined);
      else this.sideline.ask(RETREAT, (retreat) => end(retreat instanceof Error ? outcome : undefined));
    });
  }

  private ticketIn(answer: string, askedAt: number): string | undefined {
    if (answer.startsWith(ALL_LOGGED)) [answer, this.allLoggedUntil] = [answer.slice(ALL_LOGGED.length), askedAt + SURVEY_MS];
    if (answer) this.commitsWithNoTicket = 0;
    return answer || undefined;
  }
}
