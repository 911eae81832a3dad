/** Objects in S3 and compatible stores, read at one ETag. Runs on workers. */
package dev.keymine.storage.s3;
