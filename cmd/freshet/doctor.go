package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/doctor"
)

func doctorCommand() *cobra.Command {
	var (
		path   string
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check the PostgreSQL servers against a configuration, and name the fix for each finding",
		Long: `Check the PostgreSQL servers against a configuration, and name the fix for each finding.

Connects to every member as a node would, and changes no data. Exits with 1 if there is a
fault, and with 0 if there are only warnings.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, err := config.LoadShared(path)
			if err != nil {
				return err
			}
			if node.Spec, err = withMembers(cmd.Context(), node); err != nil {
				return err
			}
			inspection, err := cluster.Inspect(cmd.Context(), node)
			var owners origin.Owners
			if err == nil {
				owners, err = cluster.InspectOwners(cmd.Context(), node.Etcd)
			}
			view := askNode(cmd.Context(), path)
			report := doctor.Examine(cmd.Context(), view.marked(inspection.Marked), node.Logins, owners.Buckets...)
			report.NoteRecords(inspection.Records)
			if report.Count(doctor.Fault) == 0 {
				report.Findings = append(report.Findings, view.refusals()...)
			}
			report.Findings = append(report.Findings, view.memory()...)
			if len(inspection.Differences) > 0 {
				report.DoubtFile()
			}
			report.Findings = append(report.Findings, clusterFindings(inspection.Differences, cmp.Or(err, inspection.Alarm))...)
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				if view.AutoCopies {
					fmt.Fprintln(cmd.OutOrStdout(), view.DescribeCopies())
				}
				err = report.Print(cmd.OutOrStdout())
			}
			if err == nil && report.Count(doctor.Fault) > 0 {
				return errors.New("the store is not ready; apply the fixes and run freshet doctor again")
			}
			return err
		},
	}
	cmd.Flags().StringVarP(&path, "config", "c", "freshet.yaml", "a node's configuration `FILE`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the findings as JSON")
	return withPlan(cmd, &asJSON)
}

// clusterFindings says why a node with the file could not join its cluster, or would find other settings there.
func clusterFindings(differences []config.Difference, err error) (findings []doctor.Finding) {
	if err != nil {
		// These errors end with their fix.
		problem, fix := err.Error(), "check the settings under etcd"
		if i := strings.LastIndex(problem, "; "); i >= 0 {
			problem, fix = problem[:i], problem[i+2:]
		}
		return []doctor.Finding{{Severity: doctor.Fault, Where: "etcd", Problem: "a node with this file cannot start: " + problem, Fix: fix}}
	}
	for _, difference := range differences {
		findings = append(findings, doctor.Finding{Severity: doctor.Warning, Where: "cluster", Problem: difference.String(), Fix: admin.DifferenceRemedy})
	}
	return findings
}
