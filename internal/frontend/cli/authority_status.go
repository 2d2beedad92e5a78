package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

func newAuthorityStatusCommand() *cobra.Command {
	var output outputFlags
	var dataDirectory string
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the directory's state, votes and largest groups of keys; exit with code 1 unless the authority and the cohorts are healthy",
		Args:  cobra.NoArgs,
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		overview, err := authority.LoadOverview(dataDirectory)
		if err == nil {
			err = output.writeResult(command, overview, func(text *TextBuilder) { formatOverview(text, overview) })
		}
		if err == nil && overview.Problem != "" {
			return errors.New(overview.Problem)
		}
		return err
	}
	requireAuthorityDirectory(command, &dataDirectory)
	output.register(command)
	return command
}

func formatOverview(text *TextBuilder, o *authority.Overview) {
	text.AddRow("Key:", o.Key)
	text.AddRow("Epoch:", fmt.Sprintf("%d (generation %d, block %d)", o.Epoch, o.Generation, o.Height))
	text.AddRow("Peers:", fmt.Sprintf("%d admitted, %d on the roster", o.MemberCount, o.RosterSize))
	text.AddRow("Protocol version:", o.ProtocolVersion)
	if o.Generation == 0 {
		text.AddRow("Cohorts:", fmt.Sprintf("none until the roster reaches min_roster_size=%d", o.Parameters.MinRosterSize))
	} else {
		text.AddRow("Cohorts:", fmt.Sprintf("%s, with cohort_size=%d", formatCount(o.CohortSize, "seat"), o.Parameters.CohortSize))
	}
	formatReachability(text, o.Reachability)
	if excess := o.BannedProviderCount - epoch.MaxBannedKeyCount; excess > 0 {
		text.AddRow("Warning:", fmt.Sprintf("%d banned providers do not fit in the header and stay until their tickets expire", excess))
	}
	addHeading(text, "AUTHORITY", "ADDRESS")
	for _, member := range o.Authorities {
		text.AddRow(member.Key, ledger.FormatAddress(member))
	}
	formatCohorts(text, o.Cohorts, o.Parameters.CohortCapacity)
	formatParameters(text, &o.Parameters)
	formatCensus(text, &o.Census)
	formatBans(text, &o.Policy)
	if len(o.PendingApprovals) > 0 {
		addHeading(text, "PENDING CHANGE", "VOTES", "OBJECTION")
	}
	for _, pending := range o.PendingApprovals {
		text.AddRow(pending.Change, fmt.Sprintf("%d of %d", len(pending.ApprovedBy), pending.QuorumSize), pending.Objection)
	}
}

func formatReachability(text *TextBuilder, r *authority.Reachability) {
	if r == nil {
		return
	}
	text.AddRow("Reachable:", fmt.Sprintf("%s of the hosts; expected %s of the honest ones, and %s liars",
		formatShare(r.MeasuredShare), formatShare(r.AssumedShare), formatShare(r.LiarShare)))
	if r.Warning != "" {
		text.AddRow("Warning:", r.Warning)
	}
}

func formatCohorts(text *TextBuilder, cohorts []authority.Cohort, capacity int) {
	if len(cohorts) > 0 {
		addHeading(text, "COHORT", "LOOKUP", "CERTIFICATE AGE", "RECORDS", "LOAD", "SPARE VOTES")
	}
	for _, cohort := range cohorts {
		text.AddRow(cohort.Index, cohort.Status, fmt.Sprintf("%.1f s", float64(cohort.AgeMilliseconds)/1000), cohort.RecordCount,
			fmt.Sprintf("%d of %d units", cohort.LoadUnits, capacity), fmt.Sprintf("%d of %s", cohort.SpareVoteCount, formatCount(cohort.SeatCount, "seat")))
	}
}

func addHeading(text *TextBuilder, cells ...any) {
	text.AddRow()
	text.AddRow(cells...)
}

func formatParameters(text *TextBuilder, parameters *epoch.Parameters) {
	var values map[string]json.RawMessage
	encoded, _ := json.Marshal(parameters) // integers and booleans always convert
	_ = json.Unmarshal(encoded, &values)
	addHeading(text, "PARAMETER", "VALUE")
	for _, name := range slices.Sorted(maps.Keys(values)) {
		text.AddRow(name, string(values[name]))
	}
}

func formatCensus(text *TextBuilder, census *ledger.Census) {
	addHeading(text, "NEWEST VERSION", "ROSTER")
	for _, version := range slices.Sorted(maps.Keys(census.Versions)) {
		text.AddRow(version, census.Versions[version])
	}
	addGroups := func(heading string, groups []ledger.KeyGroup) {
		if len(groups) > 0 {
			addHeading(text, heading, "KEYS", "NEW IN 1 H", "ROSTER", "TICKETS")
		}
		for _, group := range groups {
			text.AddRow(group.ID, group.KeyCount, group.NewKeyCount, group.RosterSize, group.TicketCount)
		}
	}
	addGroups("NETWORK", census.Networks)
	addGroups("SUBNET", census.Subnets)
	addGroups("INVITATION", census.Invitations)
}

func formatBans(text *TextBuilder, policy *ledger.Policy) {
	if len(policy.BannedKeys)+len(policy.BannedSubnets)+len(policy.RevokedInvitations) == 0 {
		return
	}
	addHeading(text, "BANNED", "ID")
	for _, subnet := range policy.BannedSubnets {
		text.AddRow("subnet", subnet)
	}
	addKeys := func(kind string, keys map[record.PublicKey]bool) {
		for _, key := range slices.SortedFunc(maps.Keys(keys), func(a, b record.PublicKey) int { return slices.Compare(a[:], b[:]) }) {
			text.AddRow(kind, key)
		}
	}
	addKeys("key", policy.BannedKeys)
	addKeys("invitation", policy.RevokedInvitations)
}
