# trial-4: `backup --to s3://...` succeeded, on the local disk

Found by a model that used 0.6.0 as a new operator would.

**Cause.** Any text is a valid path, so the backup went into a new folder named `s3:`. The same held for every option and setting that takes a path, for `host:/backups`, and for a `~` in the cluster file.

**Fix.** `LocalPath.parse` reads them all: it is picocli's converter for `Path`, and the cluster file's. It refuses a leading `~`, and a colon in the first part of a relative path, unless a digit follows.
`./` before the name is the way to such a local folder.

| Option that lost | Why |
| --- | --- |
| Refuse only `://` | `host:/backups` and rclone's `remote:bucket` mislead in the same way |
| Refuse every colon | `backup --to 2027-01-10T04:00` is an everyday name |
| Upload | A client and credentials for each store, for what one copy command does |

**Tests.** `UsageTest.noOptionTakesAnotherPlaceForALocalPath` goes through every option of every command. `ClusterFileTest` has the setting.
