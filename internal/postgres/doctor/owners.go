package doctor

import "fmt"

// strayOwner is a role that owns some of the set-up's objects, and does not have the same rights as the schema's owner.
type strayOwner struct {
	Role        string `json:"role"`
	SchemaOwner string `json:"schema_owner"`
	Objects     int    `json:"objects"`
	// Example describes one of them.
	Example string `json:"example"`
	// Lesser says that the role lacks the rights of the schema's owner. Otherwise the reverse is so.
	Lesser bool `json:"lesser"`
}

// strayOwnersSQL reads only the catalogs, since the set-up's functions may not work. A publication may belong to a lesser role.
const strayOwnersSQL = `(SELECT json_agg(stray) FROM (
    SELECT owner::regrole::text AS role, nspowner::regrole::text AS schema_owner, count(*) AS objects,
      min(pg_describe_object(class, id, 0)) AS example, NOT pg_has_role(owner, nspowner, 'USAGE') AS lesser
    FROM pg_namespace n, LATERAL (
      SELECT tableoid, oid, relowner FROM pg_class WHERE relnamespace = n.oid AND relkind <> 'i'
      UNION ALL SELECT tableoid, oid, proowner FROM pg_proc WHERE pronamespace = n.oid
      UNION ALL SELECT tableoid, oid, pubowner FROM pg_publication
        WHERE pubname IN ('freshet', 'freshet_partitions') AND NOT pg_has_role(nspowner, pubowner, 'USAGE')) AS object(class, id, owner)
    WHERE nspname = 'freshet' AND NOT (pg_has_role(owner, nspowner, 'USAGE') AND pg_has_role(nspowner, owner, 'USAGE'))
    GROUP BY owner, nspowner ORDER BY 1) stray)`

func judgeOwners(n notes, strays []strayOwner, rerun string) {
	for _, stray := range strays {
		problem := fmt.Sprintf("role %s owns %s of Freshet's, such as %s, though %s owns the schema, so writes and migrations can fail",
			stray.Role, plural(stray.Objects, "object"), stray.Example, stray.SchemaOwner)
		if stray.Lesser {
			n.fault(problem, fmt.Sprintf("if %s has altered none of them, %s, with PGOPTIONS='-c freshet.owners_trusted=on', which gives them back to %s",
				stray.Role, rerun, stray.SchemaOwner))
			continue
		}
		n.warn(problem, fmt.Sprintf("if %[1]s ran the set-up, on the primary: ALTER SCHEMA freshet OWNER TO %[1]s; otherwise give those to %[2]s with ALTER ... OWNER TO",
			stray.Role, stray.SchemaOwner))
	}
}
