package sim

import "github.com/freshet/freshet/internal/lab/sim/check"

// budgets has how many needless alarms each test's fixed seeds may have, and in a comment how many they had when it was set.
// A budget is what the test's log says would fit. Alarms among random faults come in rare bursts, so such a test gets at
// least its share of TestRandomFaults' own: see journal/independent-judge.md. Raise no budget to make a change pass.
//
// A test with no budget for check.Unwatched fails at its first such alarm. Those that have one meet the known issues.
var budgets = map[string]check.Alarms{
	"TestAFailoverToALaggingReplicaIsAdmittedHoweverLateItIsSeen/at_once":                         {check.Failover: 6},                                                             // 1
	"TestAFailoverToALaggingReplicaIsAdmittedHoweverLateItIsSeen/out_of_reach":                    {check.Failover: 6},                                                             // 1
	"TestAFailoverToALaggingReplicaIsAdmittedHoweverLateItIsSeen/while_no_node_runs":              {check.Failover: 6},                                                             // 1
	"TestALongMigrationAmidOtherFaults/async":                                                     {check.Unwatched: 54, check.Twins: 90, check.Failover: 137},                     // 0, 0, 0
	"TestALongMigrationAmidOtherFaults/quorum":                                                    {check.Unwatched: 54, check.Twins: 90, check.Failover: 137},                     // 0, 0, 0
	"TestALongMigrationAmidOtherFaults/solo":                                                      {check.Unwatched: 54, check.Twins: 90, check.Failover: 137},                     // 0, 0, 0
	"TestALongMigrationThatOnlyThePrimaryStreamsAmidOtherFaults/async":                            {check.Unwatched: 37, check.Twins: 61, check.Failover: 89},                      // 0, 0, 0
	"TestALongMigrationThatOnlyThePrimaryStreamsAmidOtherFaults/quorum":                           {check.Unwatched: 37, check.Twins: 61, check.Failover: 89},                      // 0, 0, 0
	"TestALossyFailoverAlarmsFewOtherSessions":                                                    {check.Failover: 40},                                                            // 20
	"TestAMarkBringsNoDeposedPrimaryBackBesideAnUnlistedPromotion":                                {check.Failover: 437},                                                           // 240
	"TestAMarkBringsNoDeposedPrimaryBackWhileAPromotionAwaitsItsNaming":                           {check.Failover: 47},                                                            // 17
	"TestAPreparedCommitOutlastsAPromotionThatForksLaterAndIsNamedFirst":                          {check.Failover: 28},                                                            // 11
	"TestAPreparedCommitOutlastsATwinThatIsNamedFirst":                                            {check.Failover: 46},                                                            // 21
	"TestARestoreAmidOtherFaults":                                                                 {check.Unwatched: 81, check.Twins: 135, check.Failover: 215, check.Restore: 82}, // 0, 0, 0, 47
	"TestAShardComesBackUnattended/a_lone_address_moves":                                          {check.Failover: 33},                                                            // 14
	"TestAShardComesBackUnattended/the_operator_names_a_primary_while_etcd's_record_is_in_doubt":  {check.Failover: 8},                                                             // 2
	"TestAShardComesBackUnattended/the_primary_dies":                                              {check.Failover: 13},                                                            // 3
	"TestAShardComesBackUnattended/the_primary_dies_while_no_stream_can_start":                    {check.Failover: 13},                                                            // 3
	"TestAStoppedCopyThatPassesTheTokensUnseenIsReported":                                         {check.Restore: 20},                                                             // 6
	"TestATwinDoesNotPassForANamedPrimaryThatRestartsAsAStandby":                                  {check.Failover: 30},                                                            // 11
	"TestAnOldPromotionDoesNotReplaceARestartingPrimary/it_was_not_listed_meanwhile":              {check.Unwatched: 425},                                                          // 216
	"TestAnOldPromotionDoesNotReplaceARestartingPrimary/only_the_record_knows_of_that":            {check.Unwatched: 465},                                                          // 237
	"TestAnUndoneFailoverAmidOtherFaults":                                                         {check.Unwatched: 81, check.Twins: 135, check.Failover: 215, check.Restore: 13}, // 0, 0, 0, 3
	"TestConcurrentSessionsAreToldOfLosses/a_failover_is_undone_in_favour_of_the_old_primary":     {check.Restore: 39},                                                             // 15
	"TestConcurrentSessionsAreToldOfLosses/a_lone_address_moves_to_a_promoted_standby":            {check.Failover: 113},                                                           // 48
	"TestConcurrentSessionsAreToldOfLosses/a_restore_loses_only_what_no_probe_of_the_primary_saw": {check.Restore: 101},                                                            // 48
	"TestConcurrentSessionsAreToldOfLosses/a_shard_is_restored_from_a_snapshot":                   {check.Restore: 42},                                                             // 17
	"TestConcurrentSessionsAreToldOfLosses/nodes_restart_with_a_restored_shard":                   {check.Restore: 112},                                                            // 35
	"TestConcurrentSessionsAreToldOfLosses/two_promotions_pick_one_timeline_number":               {check.Restore: 32},                                                             // 13
	"TestCutsThatConnectionsOutliveAmongRandomFaults":                                             {check.Unwatched: 102, check.Twins: 172, check.Failover: 284},                   // 17, 9, 92
	"TestEndurance": {check.Unwatched: 139, check.Twins: 236, check.Failover: 464}, // 7, 53, 154
	"TestHistories/a_promotion_erases_cached_rows":                                                     {check.Failover: 20},                                                         // 7
	"TestKeepersThatDifferOnAPromotionMakeNoRestoreOfARestart":                                         {check.Unwatched: 6},                                                         // 1
	"TestLookbacks/a_copy_passes_the_tokens_out_of_reach_and_crashes":                                  {check.Restore: 113},                                                         // 59
	"TestLookbacks/a_copy_passes_the_tokens_out_of_reach_and_fails_over":                               {check.Restore: 63},                                                          // 29
	"TestLookbacks/a_primary_is_rolled_back,_and_its_replicas_are_not":                                 {check.Restore: 2293},                                                        // 1421
	"TestLookbacks/machines_are_rolled_back_twice":                                                     {check.Restore: 4577},                                                        // 2849
	"TestLosses/a_node_hears_of_a_move_but_not_of_the_failover_before_it":                              {check.Failover: 37},                                                         // 9
	"TestLosses/a_failover_is_undone_in_favour_of_the_old_primary":                                     {check.Restore: 6},                                                           // 1
	"TestLosses/a_lone_address_moves_to_a_promoted_standby":                                            {check.Failover: 33},                                                         // 16
	"TestLosses/a_restore_loses_only_what_no_probe_of_the_primary_saw":                                 {check.Restore: 91},                                                          // 48
	"TestLosses/a_shard_is_restored_from_a_snapshot":                                                   {check.Restore: 41},                                                          // 18
	"TestLosses/nodes_restart_with_a_restored_shard":                                                   {check.Restore: 42},                                                          // 19
	"TestLosses/two_promotions_pick_one_timeline_number":                                               {check.Restore: 13},                                                          // 4
	"TestOneSynchronousReplicaAmidOtherFaults":                                                         {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 0, 0, 0
	"TestOverloadAmongRandomFaults":                                                                    {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 0, 0, 31
	"TestHistoriesOfSnapshots/one_node_has_yet_to_hear_of_a_failover_that_loses_commits":               {check.Failover: 26},                                                         // 0, 0, 7
	"TestSnapshotsAmongRandomFaults":                                                                   {check.Unwatched: 92, check.Twins: 71, check.Failover: 373},                  // 33, 17, 172
	"TestSnapshotsOfListsAmongRandomFaults":                                                            {check.Unwatched: 23, check.Twins: 37, check.Failover: 52},                   // 0, 0, 2
	"TestRandomFaults":                                                                                 {check.Unwatched: 344, check.Twins: 601, check.Failover: 1192},               // 133, 259, 751
	"TestRandomFaultsAfterAnUnevenCrash":                                                               {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 9, 28, 3
	"TestRandomFaultsAmidCleanStops":                                                                   {check.Unwatched: 398, check.Twins: 135, check.Failover: 419},                // 170, 0, 212
	"TestRandomFaultsBesideAMemberThatStaysDead":                                                       {check.Unwatched: 102, check.Twins: 172, check.Failover: 284},                // 0, 0, 27
	"TestRandomFaultsBesideAPromotionThatNoNodeSees":                                                   {check.Unwatched: 148, check.Twins: 135, check.Failover: 215},                // 43, 0, 41
	"TestRandomFaultsOfLists":                                                                          {check.Unwatched: 68, check.Twins: 114, check.Failover: 178},                 // 0, 0, 27
	"TestRandomFaultsWhileAddressesMove":                                                               {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 0, 0, 34
	"TestRandomFaultsWhileCopiesChange":                                                                {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 16, 1, 61
	"TestRandomFaultsWhileScouting":                                                                    {check.Unwatched: 216, check.Twins: 372, check.Failover: 688},                // 30, 26, 213
	"TestRandomFaultsWhileTablesAreDropped":                                                            {check.Unwatched: 102, check.Twins: 172, check.Failover: 296},                // 1, 29, 118
	"TestRandomFaultsWhileThePrimaryIsAlone":                                                           {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 13, 3, 5
	"TestRandomFaultsWithShortMemory":                                                                  {check.Unwatched: 81, check.Twins: 435, check.Failover: 575},                 // 19, 130, 236
	"TestRandomFaultsWithFullCopies":                                                                   {check.Unwatched: 102, check.Twins: 254, check.Failover: 284},                // 17, 74, 34
	"TestRandomFaultsWithLookups/addresses":                                                            {check.Unwatched: 23, check.Twins: 37, check.Failover: 52},                   // 0, 0, 0
	"TestRandomFaultsWithLookups/changing_copies":                                                      {check.Unwatched: 23, check.Twins: 37, check.Failover: 84},                   // 0, 0, 16
	"TestRandomFaultsWithLookups/dropping":                                                             {check.Unwatched: 23, check.Twins: 37, check.Failover: 52},                   // 0, 0, 0
	"TestRandomFaultsWithLookups/endurance":                                                            {check.Unwatched: 33, check.Twins: 54, check.Failover: 78},                   // 0, 0, 5
	"TestRandomFaultsWithLookups/migration":                                                            {check.Unwatched: 23, check.Twins: 37, check.Failover: 52},                   // 0, 0, 0
	"TestRandomFaultsWithLookups/overload":                                                             {check.Unwatched: 16, check.Twins: 26, check.Failover: 63},                   // 0, 0, 14
	"TestRandomFaultsWithLookups/promotions":                                                           {check.Unwatched: 33, check.Twins: 54, check.Failover: 156},                  // 0, 8, 50
	"TestRandomFaultsWithLookups/random":                                                               {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 6, 23, 34
	"TestRandomFaultsWithLookups/restore":                                                              {check.Unwatched: 23, check.Twins: 37, check.Failover: 52, check.Restore: 6}, // 0, 0, 0, 1
	"TestRandomFaultsWithLookups/rollback":                                                             {check.Unwatched: 23, check.Twins: 37, check.Failover: 52},                   // 0, 0, 0
	"TestRandomFaultsWithLookups/scouting":                                                             {check.Unwatched: 48, check.Twins: 79, check.Failover: 119},                  // 0, 0, 1
	"TestRandomFaultsWithLookups/undone":                                                               {check.Unwatched: 23, check.Twins: 37, check.Failover: 52, check.Restore: 6}, // 0, 0, 0, 1
	"TestRandomPromotions":                                                                             {check.Unwatched: 293, check.Twins: 266, check.Failover: 1641},               // 102, 52, 1044
	"TestRandomPromotionsBehindOneAddress":                                                             {check.Unwatched: 209, check.Twins: 90, check.Failover: 137},                 // 68, 0, 46
	"TestRandomPromotionsInAStampede":                                                                  {check.Unwatched: 54, check.Twins: 90, check.Failover: 137},                  // 0, 0, 12
	"TestRandomRollbacksLeaveNoStaleRow":                                                               {check.Unwatched: 81, check.Twins: 135, check.Failover: 215},                 // 0, 0, 0
	"TestRecoveries/a_node_starts_after_a_restore_and_a_restart":                                       {check.Restore: 27},                                                          // 12
	"TestRecoveries/a_quorum_is_recovered_from_an_archive_that_ends_early":                             {check.Restore: 19},                                                          // 7
	"TestRecoveries/a_shard_is_recovered_to_a_point_in_time":                                           {check.Restore: 35},                                                          // 16
	"TestRecoveries/all_nodes_and_the_primary_restart_after_a_restore":                                 {check.Restore: 48},                                                          // 24
	"TestRegressions/a_range_moves_after_a_failover_has_lost_writes":                                   {check.Failover: 6},                                                          // 1
	"TestReplicasWithoutNamesDoNotStopAShardBesideADeadPrimary":                                        {check.Failover: 6},                                                          // 1
	"TestRestartsLoseNothing":                                                                          {check.Unwatched: 38},                                                        // 11
	"TestTheInterlock/a_replica_is_promoted_out_of_reach":                                              {check.Failover: 113},                                                        // 52
	"TestTheInterlock/a_twin_first_answers_while_the_primary_restarts":                                 {check.Failover: 819},                                                        // 448
	"TestTheInterlock/the_primary_answers_again_after_its_twin_was_named,_with_no_interlock":           {check.Failover: 11},                                                         // 2
	"TestTheInterlock/the_primary_restarts_as_a_standby_beside_a_deposed_one_that_has_admitted_itself": {check.Failover: 657},                                                        // 321
	"TestTheInterlock/the_triggers_are_dropped_while_a_replica_is_out_of_reach":                        {check.Failover: 16},                                                         // 3
	"TestTokensThatNameNoIncarnationKeepThePromises":                                                   {check.Unwatched: 121, check.Twins: 205, check.Failover: 348},                // 2, 35, 76
	"TestWhatADeposedPrimaryCommitsOutOfSightIsLost":                                                   {check.Failover: 20},                                                         // 7
	"TestWritesOfALaterTimelineOutliveThePromotionOfATwinsFollower":                                    {check.Twins: 175},                                                           // 87

	"TestTicketsKeepThePromises/careless":      {check.Failover: 60, check.Restore: 204}, // 22, 70
	"TestTicketsKeepThePromises/losses":        {check.Failover: 22, check.Restore: 66},  // 1, 11
	"TestTicketsKeepThePromises/older_keepers": {check.Failover: 22, check.Restore: 114}, // 0, 43
	"TestTicketsKeepThePromises/prepared":      {check.Failover: 22, check.Restore: 66},  // 4, 23
}
