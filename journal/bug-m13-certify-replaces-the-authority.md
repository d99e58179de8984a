# M13: `certify` could overwrite the authority's key, and kept expired certificates

Suspected by a model that read the code.

**Cause.** A missing `authority.pem` was taken for a cluster that had never had an authority. A new one was made over the old key, and nobody trusted what it signed. And with no
node named, `certify` looked only at whether a certificate's file was there, although the manual gives it as the remedy for an expired one.

**Fix.** No authority is made while its key or any node's certificate is there. An expired or unreadable certificate counts as none, and so does one whose key is missing, which a model that read the fix noticed.

**Tests.** `CertificatesTest`, and `CertifyTest` for the command.
