package sim

import (
	"maps"

	"github.com/freshet/freshet/internal/lab/sim/check"
)

// These are as in budgets_test.go. The alarms are those of the restores and restarts, whatever is loaded.
// Tests among random faults get at least what 6,000 seeds of RandomRestarts would give as many as they have.
func init() {
	maps.Copy(budgets, map[string]check.Alarms{
		"TestFilesOfOtherLogsAreNeverLoaded/a_copy_passes_the_tokens_out_of_reach_and_crashes":                      {check.Restore: 104},                      // 39
		"TestFilesOfOtherLogsAreNeverLoaded/a_copy_passes_the_tokens_out_of_reach_and_fails_over":                   {check.Restore: 154},                      // 72
		"TestFilesOfOtherLogsAreNeverLoaded/a_failover_is_undone_in_favour_of_the_old_primary":                      {check.Restore: 45},                       // 19
		"TestFilesOfOtherLogsAreNeverLoaded/a_lone_address_moves_to_a_promoted_standby":                             {check.Failover: 13},                      // 4
		"TestFilesOfOtherLogsAreNeverLoaded/a_node_hears_of_a_move_but_not_of_the_failover_before_it, with tickets": {check.Unwatched: 20, check.Failover: 21}, // 1, 0; 10 seeds of 900 have the first, and 7 with no saves
		"TestFilesOfOtherLogsAreNeverLoaded/a_node_hears_of_a_move_but_not_of_the_failover_before_it":               {check.Failover: 11},                      // 2
		"TestFilesOfOtherLogsAreNeverLoaded/a_node_starts_after_a_restore_and_a_restart":                            {check.Restore: 42},                       // 18
		"TestFilesOfOtherLogsAreNeverLoaded/a_primary_is_rolled_back,_and_its_replicas_are_not":                     {check.Restore: 576},                      // 281
		"TestFilesOfOtherLogsAreNeverLoaded/a_quorum_is_recovered_from_an_archive_that_ends_early":                  {check.Restore: 52},                       // 21
		"TestFilesOfOtherLogsAreNeverLoaded/a_restore_loses_only_what_no_probe_of_the_primary_saw":                  {check.Restore: 37},                       // 12
		"TestFilesOfOtherLogsAreNeverLoaded/a_shard_is_recovered_to_a_point_in_time":                                {check.Restore: 98},                       // 43
		"TestFilesOfOtherLogsAreNeverLoaded/a_shard_is_restored_from_a_snapshot":                                    {check.Restore: 62},                       // 26
		"TestFilesOfOtherLogsAreNeverLoaded/all_nodes_and_the_primary_restart_after_a_restore":                      {check.Restore: 45},                       // 19
		"TestFilesOfOtherLogsAreNeverLoaded/machines_are_rolled_back_twice":                                         {check.Restore: 1115},                     // 559
		"TestFilesOfOtherLogsAreNeverLoaded/nodes_restart_with_a_restored_shard":                                    {check.Restore: 39},                       // 16
		"TestFilesOfOtherLogsAreNeverLoaded/two_promotions_pick_one_timeline_number":                                {check.Restore: 20},                       // 8
		"TestSavedListsAmongRandomFaults":             {check.Unwatched: 345, check.Twins: 58, check.Failover: 139},  // 113, 0, 4
		"TestSavedRowsAnswerTicketsAmongRandomFaults": {check.Unwatched: 128, check.Twins: 58, check.Failover: 204},  // 33, 0, 76
		"TestSavedRowsAmongRandomFaults":              {check.Unwatched: 261, check.Twins: 108, check.Failover: 287}, // 91, 6, 110
		"TestSavedRowsAreNeverWrong/saved-landmark":   {check.Restore: 75},                                           // 33
		"TestSavedRowsAreNeverWrong/saved-late":       {check.Restore: 103},                                          // 52
	})
}
