# Redraws

[spec/redraws.md](../spec/redraws.md) has the rules.
