/** The script of the thread. scripts/embed-renewer.js replaces it with the thread's whole code, so that a bundle needs no second file. */
export const RENEWER_SOURCE: string = `import(${JSON.stringify(new URL("./renewer-thread.js", import.meta.url))})`;
