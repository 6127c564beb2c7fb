"""Entry point of the front-end process."""

from splittune.common.linux import exit_with_parent

if __name__ == "__main__":
    exit_with_parent()  # Before the slow imports. An orphan would keep the port from the next server.
    from splittune.server.frontend.process import main

    main()
