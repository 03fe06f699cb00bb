# Revocations of clients are cluster metadata

A revoked caller kept its access until every node had restarted with a new setting.

| Option | Verdict |
|---|---|
| Reload the setting from each node's file | An operator must still reach every node and gateway, and a forgotten one stays open |
| Users and grants in the controller | A node would need current metadata to [admit anyone](credentials.md) |
| **A list of revoked names in the metadata** | Chosen. Nodes already store and spread it, and admit callers without the controller. A node that is cut off learns it late, so the command names it. |

The list does not apply to the certificates of nodes. Metadata travels over their connections, so a mistaken revocation could never be undone.
