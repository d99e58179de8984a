# A command that root ran left the service's user unable to start a node

Found by a model that ran `add-ledger` and `certify` as root. The replaced file became root's, with mode 600, and a link was replaced by a file. Running nodes hid that they could not read it.

Keeping the owner of a replaced file was the first idea, and is not enough: `certify`, `format`, `up` and `restore` also make new files and folders.

**Fix.** If the cluster's file is another user's, root is refused every command that writes there, and is told whom to run it as. An edit of the file follows links and keeps
its owner, group and permissions, which covers a file that root owns and the service's group reads. A process logs when it can no longer read the file.

**Test.** Two in `HostSetupTest`, which failed before the change.
