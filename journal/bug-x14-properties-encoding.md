# X14: kafka.properties in another encoding gave a misleading error

Found by a model that tested release 0.4.0, and seen again before the fix. With a byte-order mark the error was that `security.protocol` cannot be changed, the mark being invisible.
With a Latin-1 letter in a comment it was `MalformedInputException: Input length = 1`, and named no file.

**Fix.** The mark is dropped, and any other encoding is refused with the file's name. Falling back to Latin-1 was turned down, since a wrong guess would silently change a password.

**Test.** `KafkaSettingsTest`.
