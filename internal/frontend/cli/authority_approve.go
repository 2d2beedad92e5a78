package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

// proposalParser converts one argument of a command.
type proposalParser func(action ledger.Action, argument string) (ledger.Proposal, error)

func listApprovalCommands() []*cobra.Command {
	return []*cobra.Command{
		newApprovalCommand(ledger.ActionSet, "NAME=VALUE", "Approve a new value of a parameter or of protocol_version", parseAssignment),
		newApprovalCommand(ledger.ActionBan, "ID_OR_SUBNET", "Approve the ban of a key, an IP address or a subnet", ledger.ParseBan),
		newApprovalCommand(ledger.ActionUnban, "ID_OR_SUBNET", "Approve the end of a ban", ledger.ParseBan),
		newApprovalCommand(ledger.ActionRevoke, "INVITATION_OR_ID", "Approve the revocation of an invitation and of the keys that it admitted", parseRevocation),
		newApprovalCommand(ledger.ActionAdd, "AUTHORITY_JSON", "Approve an additional authority", parseDescription),
		newApprovalCommand(ledger.ActionMove, "AUTHORITY_JSON", "Approve the new address of an authority", parseDescription),
		newApprovalCommand(ledger.ActionRemove, "KEY", "Approve the removal of an authority", parseKeyProposal),
		newReplaceCommand(),
	}
}

func parseAssignment(action ledger.Action, assignment string) (ledger.Proposal, error) {
	name, value, err := epoch.ParseAssignment(assignment)
	return ledger.Proposal{Action: action, Name: name, Value: value}, err
}

func parseKeyProposal(action ledger.Action, text string) (ledger.Proposal, error) {
	key, err := record.ParsePublicKey(text)
	return ledger.Proposal{Action: action, Key: key}, err
}

func parseRevocation(action ledger.Action, text string) (ledger.Proposal, error) {
	if proposal, err := parseKeyProposal(action, text); err == nil {
		return proposal, nil
	}
	invitation, err := enrollment.ParseInvitation(text)
	if err != nil {
		return ledger.Proposal{}, fmt.Errorf("the argument is not an invitation's ID: %w", err)
	}
	return ledger.Proposal{Action: action, Key: invitation.Grant.Key}, nil
}

func parseDescription(action ledger.Action, path string) (ledger.Proposal, error) {
	description, err := authority.LoadDescription(path)
	return ledger.Proposal{Action: action, Key: description.Key, Successor: description}, err
}

const approvalHelp = `.

The authority in --dir votes for the change without a restart. The change applies once more than two
thirds of the authorities approve it. 'cohortnet authority status' shows the votes.`

func newApprovalCommand(action ledger.Action, argumentName, summary string, parse proposalParser) *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{Use: fmt.Sprintf("%s %s...", action, argumentName), Short: summary, Long: summary + approvalHelp, Args: cobra.MinimumNArgs(1)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var proposals []ledger.Proposal
		for _, argument := range arguments {
			proposal, err := parse(action, argument)
			if err != nil {
				return NewUsageError("%w", err)
			}
			proposals = append(proposals, proposal)
		}
		return approveProposals(command, dataDirectory, proposals...)
	}
	requireAuthorityDirectory(command, &dataDirectory)
	return command
}

func newReplaceCommand() *cobra.Command {
	const summary = "Approve the replacement of an authority"
	var dataDirectory, predecessor, successorPath string
	command := &cobra.Command{Use: "replace", Short: summary, Long: summary + approvalHelp, Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		proposal, err := parseKeyProposal(ledger.ActionReplace, predecessor)
		if err == nil {
			proposal.Successor, err = authority.LoadDescription(successorPath)
		}
		if err != nil {
			return NewUsageError("%w", err)
		}
		return approveProposals(command, dataDirectory, proposal)
	}
	requireAuthorityDirectory(command, &dataDirectory)
	command.Flags().StringVar(&predecessor, "predecessor", "", "`key` of the authority to replace")
	command.Flags().StringVar(&successorPath, "successor", "", "the successor's public authority.json `file`")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("predecessor"), command.MarkFlagRequired("successor")))
	return command
}

// approveProposals saves none of proposals if any is invalid.
func approveProposals(command *cobra.Command, dataDirectory string, proposals ...ledger.Proposal) error {
	state, err := authority.LoadKnownState(dataDirectory)
	if err != nil {
		return err
	}
	if err := state.CheckProposals(proposals); err != nil {
		return NewUsageError("%w", err)
	}
	var text TextBuilder
	for _, proposal := range proposals {
		// A proposal that is in force is saved too, because it withdraws a contrary approval.
		if err := authority.SaveApproval(dataDirectory, proposal); err != nil {
			return err
		}
		if state.IsInForce(&proposal) {
			text.AddLine("Nothing to change: %s", proposal)
		} else {
			text.AddLine("Approved: %s (applies once %d of %d authorities approve)", proposal, state.Authorities.QuorumSize(), len(state.Authorities))
		}
	}
	if state.Problem != "" {
		text.AddLine("Warning: %s", state.Problem)
	}
	return text.Print(command.OutOrStdout())
}

func newCancelCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{Use: "cancel", Short: "Withdraw this operator's approvals that are not yet in force", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		approvalCount, err := authority.CancelApprovals(command.Context(), dataDirectory)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Withdrew %s.\n", formatCount(approvalCount, "approval"))
		}
		return err
	}
	requireAuthorityDirectory(command, &dataDirectory)
	return command
}
